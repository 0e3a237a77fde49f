# seam-lead-1: one unsigned draft of a close made a hub lock 77% of a lease

**Found by** a model that tested 0.7.0, in the simulator. It needs days of interest, so it has no script for real processes.

**How it showed.** Hubs extended a lease of $20,000 for 14 days. The first end then drafted a close in which later hubs had earned 1,000% a year, and funded
nothing. The first hub raised its reserve from $110.43 to $15,350.06.

**Cause.** The bound of 5.5% was checked for drafts of terms alone. A close relied on a term being at most 48 hours old, which extensions had ended.

**Fix.** The bound is in [the gate](../lock-gate.md) that every change of a proxy passes before it is signed. It now also covers a first term, in which several
later hubs could each have had the highest rate.

**Test.** `CloseReserveTest` is the finder's, and failed before the fix.

**Cost.** A close that would need more is not completed, and its lease is handed off.
