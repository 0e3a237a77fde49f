# keep-3: an older set of files that was put back counted for a node that had saved since

**Found by** a model that tested keepers' damaged files on real processes, before 0.6.0 was released. Another had suspected it from the code.

**How it showed.** Two keepers set files aside, caught up for one node, which confirmed a change, and set those files aside too. The operator put back the
older set. That node, with its disk lost, was then ready without the change.

**Cause.** The marks spoke only of the latest set, and any files that were put back were taken for that one.

**Fix, test and cost** are those of [keep-1](keep-1.md): files count for a node only if no later set had caught up for it.

**Wrong guesses.** None.
