# member-9: the repeat of an open from 0.4.0 named a contract that does not exist

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An open waited for approval on 0.4.0. After the upgrade its repeat was `PENDING` with another contract's id, which `GetContract` did
not find. The real offer still stood.

**Cause.** The node worked the id out from the request as `forward.2`, and then got its reply for the same request as `forward.1`.

**Fix.** `EarlierOpens` says which form the replies are about, and the result takes its id from that. The repeat's entry in the audit trail is written
before that is known, and still has the other id.

**Test.** `UnclearResultsTest.theRepeatOfAnOpenUnderTheFirstRulesNamesTheContractThatItMade` failed before the fix.

**Cost.** None.

**Expected to fail.** `UnclearResultsTest.theAuditEntryOfARepeatUnderTheFirstRulesNamesNoOtherContract` shows what is left. Leaving the contract out of that
entry would not do, since a late outcome is found by it.
