# broker-8 to 12, and clerk-3: six small wrong answers

**Found by** models that tested on real processes. All but the last were leads from 0.7.0.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| broker-9 | An `INVALID` request that named its contract by reference used up its id. | What the reference meant was saved before the rest was read. | A first try is read whole before that. | `NamesAndRatesOnNetworkTest.badInputByReferenceLeavesItsIdUnused` |
| broker-10 | A strip's matured month kept its collateral while an earlier month waited for values. | Only the earliest month was ever due. | The first to mature is due. No payout changes. | `StripRulesTest.aMaturedMonthIsFreedWhileAnEarlierOneWaitsForValues` |
| broker-11 | A strip that was settled early still had months that "mature", at heights that moved. | They were worked out from today's values. | Such a month gives its cut-off, and is shown as settled early. | Only the tester's script |
| broker-12 | A quote took half-signed money for free. | It read `free` alone. | It takes off `half_signed`. | Only the tester's script |
| clerk-3 | After 90 days, `open_channel` under an old id was `DONE` with the old, closed channel. | The channel's nonce came from the id alone. | A nonce that is in use is passed over. | `LateOutcomesTest.aForgottenIdOpensANewChannel` |

**Cost.** A first try by reference is read twice.

**An id that outlives its 90 days.** A contract knows its last eight steps however old they are. A repeat of one is still `DONE`, and another request
under its id is `REQUEST_REUSED`. Both are true, as `LateOutcomesTest` checks. An expected failure once asked that the id be free again. It was dropped,
since forgetting on purpose would only let a late repeat act twice. The manual now says that an id may be remembered for longer.

## broker-8: an unchanged value put off maturity

**How it showed.** Just before a cut-off, a value of `RS` was posted again as `rs`, with `confirm`. The forward matured one correction time later. The test
showed the same with one spelling, if a value in another unit had come between.

**Cause.** `forward.1` reads the last value with its exact spelling, in any unit, so it needed a new revision. `forward.2` read that revision too, and took it
for a correction.

| option | verdict |
|---|---|
| `forward.2` passes over a revision that changes nothing | It would change when signed contracts mature. For that reason the bug was at first left open. |
| The same from edition 4 on | Every node would have to know under which edition each fixing was posted. |
| **The publisher's node posts that revision without its unit** | Chosen. Only `forward.1` has ever read such a bare fixing, so no rule or format changes. |

**Tests.** `MaturityTest.anUnchangedValuePutsNothingOffAfterAnotherSpellingOrUnit` and `eachKindOfForwardReadsTheLastValueHoweverSpellingsAlternate` failed
without the fix.

**Cost.** The bare fixing is paid for, as the revision was. The list of fixings leaves it out, and goes on showing the revision that counts. Its spelling needs
no `confirm` afterwards. A value that is still on its way to the ledger is posted again with its unit, since the first may never arrive.

## What is left

A payment that reuses the id of one of its contract's last eight steps gets `REQUEST_REUSED`, however old that step is. That refusal is true, and it keeps a
late repeat from paying twice. `LateOutcomesTest.aStepThatItsContractRemembersKeepsItsOutcomeAfterItsRecordHasExpired` shows it.
