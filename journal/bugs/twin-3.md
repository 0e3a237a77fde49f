# A copy that had lost the ledger was not replaced while a client sent it commands

A model that tested 0.7.0 found it. With one command a second, there was no takeover for over a minute.

**Cause.** Such a copy only left out its heartbeats. Each command saved an audit entry, which the keepers took for health.

**Fix.** A copy that does not see the ledger resigns once its standby has been ready for the usual wait, which is 3 s and doubles if takeovers repeat.
It goes on until it is fenced, so nothing is lost if the standby fails just then. `GivingWay` has this rule and the others for a copy that cannot work.

**Option that lost.** To hold back audit entries would leave the same hole for the next kind of write. It was not built.

**Cost.** A resignation cannot be taken back, so a standby that missed one takes over when it returns.

**Test.** `CutOffCopyTest.fromTheLedgerWhileAClientSendsCommands`.
