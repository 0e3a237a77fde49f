# late-2: files that were put back during an outage were set aside as unused, and deleted

**Found by** a model that tried to break the fixes of [keep-1](keep-1.md) and [keep-4](keep-4.md) on real processes, before 0.6.0 was released.

**How it showed.** An operator put keepers' whole files back while reads still failed. Each keeper had a note of damage about its empty files. It set
the whole ones aside with the marks of the empty ones, and later deleted them, or took an empty set back over them.

**Cause.** A start obeyed the note before it looked whether the files had been exchanged.

**Fix.** It looks first, and drops a note that spoke of the files that were moved out.

**Test.** `MendingTest.filesThatArePutBackStayThoughThoseBeforeThemWereFoundDamaged`, which failed without the fix.

**Cost.** None.

**Wrong guesses.** In keep-1 I moved that look ahead of one step, and not of both.
