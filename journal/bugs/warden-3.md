# `replan` took a standby with a full disk for the serving copy

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** `replan` said that every node had its keepers while a hub was still copying its log. The old hosts were switched off, and the hub lost its quorum.

**Cause.** A copy was taken to serve if it had no problem of the kind `standby`, and an unfit standby reported its fault in place of that one. It never has `keeper_change`, so it had "moved".

**Fix.** [A node states its duty, epoch and keepers](../stated-roles.md). A node has moved only when the serving copy with the latest epoch names the wanted keepers.

**Test.** `NodeStateTest.anUnfitStandbyIsNotTakenForTheCopyThatServes`.

**Cost.** `replan` does not finish while a node that still runs 0.9.0 has any fault.
