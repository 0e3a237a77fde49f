# A `recover` whose start hung undid what its standby confirmed later

**Found by** a model that tested 0.9.0 on real processes. It is what [porter-2](porter-2.md) had left.

**How it showed.** The keepers came up without their volumes, and the operator said yes to `recover`. The node's restart hung. With the volumes back, its standby confirmed a transfer of $50,000.
The keepers then lost their volumes again, and the first copy went on and refilled them from its old disk. A repeat of the request paid again.

**Cause.** The yes lasted for as long as the supervisor ran. Blank keepers look the same each time, so nothing that they say could tell the second loss from the first.

**Fix.** [The yes is tied to the keepers' runs](../permissions-in-memory.md#a-yes-is-for-the-disks-that-were-shown). A keeper cannot change its disk without ending its connections, and the yes ends with any of them.

**The same mistake elsewhere.** A copy that served, hung through those same events and then saw its keepers blank gave itself that permission. A node with a standby now never refills blank
keepers unasked. That was found by reading.

**Tests.** `ConsentTest`, `LastSaveTest.aStopWithAllSavesCountsOnlyForTheOnlyCopy` and `RecoverTest.aYesEndsIfTheKeepersRestartBeforeTheNodeUsesIt`. The script that showed it waited for the
yes to appear on the disk. It was ported to wait for the restart instead, and has a second form that hangs the node just after the yes is confirmed.

**Cost.** If a keeper restarts or its connection breaks during a recovery, `recover` must be run again. A running node with a standby needs `recover` once a quorum of its keepers is empty.
