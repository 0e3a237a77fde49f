# member-9: the repeat of an open from 0.4.0 named a contract that does not exist

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An open waited for approval on 0.4.0. After the upgrade its repeat was `PENDING` with another contract's id, which `GetContract` did
not find. The real offer still stood.

**Cause.** The node worked the id out from the request as `forward.2`, and then got its reply for the same request as `forward.1`.

**Fix.** `EarlierOpens` looks the id up before anything else is done with the request, and takes the earlier form if that is the one on record. So the
result and the audit trail both name the real contract. A request that comes before the records are here is refused, and its entry names none.

**Tests.** `UnclearResultsTest.theRepeatOfAnOpenUnderTheFirstRulesNamesTheContractThatItMade` checks both, and `EarlierOpensTest` the choice.

**Cost.** One lookup by key for each open of a forward.

**A wrong guess.** 0.8.0 sent the request as it was, and again in the earlier form if the party said that the id was in use. The audit entry is written before
the first reply, so it kept the wrong id.
