# The Java client went back to a copy that it knew to be replaced

A model found it while it tested partitions on real processes. The serving copy paused for 4 s. The client turned to the old copy, read an old value
there, and cancelled its healthy stream.

**Cause.** A missed probe lowered the epoch that `NodeCopies` remembered to 0, so any answer beat it.

**Fix.** It remembers the highest epoch. It turns to a lower one only if that copy is ready and the present one is not, so that it cannot be stuck on a
dead copy if epochs ever start again. It cost nothing.

**Test.** `NodeCopiesTest.norIsItGoneBackToWhileTheNewerIsSilent`.
