# yield-1: a starting copy could fence the copy that had just beaten it

**Found by** the keepers' simulator, at seed 89 with a standby, once a model's fix of [spec-2](spec-2.md) had shifted its schedules. Two copies took
over 6 ms apart. The later one began to write, and the earlier one then fenced it, so there were three epochs where two are allowed. No save was lost.

**Cause.** A copy with a standby gives way to a later epoch, but it did so only when a keeper's state told it of one. Here it learnt of that epoch from
the entries that it was fetching, and `Writer.onRestored` always signed a higher one.

**Fix.** It gives way there too.

**Test.** `SimulationTest.aCopyThatReadsItsRivalsFirstEntryYieldsToIt` is the seed that failed. It was not tried on real processes.

**Cost.** None is known.
