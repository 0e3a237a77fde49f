# strict-5: a strip that was settled early and then claimed showed index prices for its later months

**Found by** a model, in a run of `PromisesOnNetworkTest`.

**How it showed.** Both ends settled a strip by agreement in its second month, and one then asked to settle alone. That end later showed an outcome by
the index for all three months, and the other only for the first. The money was right.

**Cause.** `ForwardReport` knew a settlement only by the contract's reason, which the claim had replaced.

**Fix.** It also goes by the version, which says that it is settled.

By reading, the judge could fail by chance here too. A settlement has no date, so each end shows the months that had matured when it took the
settlement in. `LastStates` now lets the ends differ on a month that matured between the request and then, and on nothing else. A
settlement at maturity has no request, and then only a month that was unwound earlier may differ.

**Test.** `MaturedMonthsTest.aClaimAfterTheSettlementLetsTheIndexPriceNoLaterMonth` fails without the fix. `LastStatesTest` plants months a block outside
the allowance.

**A claim also moved the height** of the contract's last progress to the end of its window, so a month that matured by then still showed as priced by the
index. Since 0.9.0 the record keeps the settlement's height, in a field that a settled contract had no use for.
`ThawTest.aClaimAfterASettlementDoesNotMoveItsHeight` failed without that. An end that learnt of its settlement only from the claim still dated it by
the claim, until [office-11](office-11.md) was fixed. `StepDatesTest.aSettlementThatOnlyAClaimShows` has that case.
