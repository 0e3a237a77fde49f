# A failed machine that booted on an empty disk stopped its replacement for good

A model that tested 0.7.0 found it. No copy ran until a person came.

**Cause.** A node with no standby took an empty disk for an operator's order to replace any other copy.

**Fix.** `restore` leaves the file `restored` in `data`, which one start uses. Without it, an empty disk asks the keepers as an old one does, and gives
up if they hear another copy. A new log, a new key and a decision of `recover` still fence at once. If too few of its config's keepers answer, it reads
the log to learn of the others.

**Option that lost.** A fenced copy could stay up and resume when its rival falls silent. The failed machine would still interrupt it. It was not built.

**Cost.** A folder that is copied by hand without `data` no longer replaces a copy at work, so that one must be stopped first. A node that crashes and
loses its disk waits until its keepers have missed it for 3 s.

**Test.** `StandbyVerdictTest.anEmptyDiskReplacesACopyAtWorkOnlyIfItWasRestored`.
