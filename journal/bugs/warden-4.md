# A standby that lacked the added rules passed `status`, took over and kept serving

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A standby was moved as the guide said, without the folder `rules`. It was "ready to take over". After a restart it served with `rules_missing`, beside a ready copy that had the jar.

**Cause.** A standby had checks of its own, for the disk and the keys. Rules were checked only at a start, and a serving copy gave way only for a key.

**Fix.** [Both use the same checks](../stated-roles.md#when-a-standby-is-ready). A standby that lacks the rules of a live contract is not ready, and a serving copy that lacks them gives way.
The guide now moves the jars too.

**Tests.** `ProceduresTest.theyWorkAsWritten`. `RandomProceduresTest` also kills the serving copy whenever `status` passes, and requires a payment from the other.

**Cost.** A standby whose program lacks a kind that the ledger knows reads each contract that changes once more.
