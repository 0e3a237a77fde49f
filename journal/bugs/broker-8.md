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

## What is left

A payment that reuses the id of one of its contract's last eight steps gets `REQUEST_REUSED`, however old that step is. That refusal is true, and it keeps a
late repeat from paying twice.

broker-8 is open. An unchanged value that is posted again in another spelling, with `confirm`, counts as a correction, and so puts off maturity by one
correction time. The new revision is for `forward.1`, which matches names by their case. Ignoring it in `forward.2` would change when signed contracts mature,
and the publisher can put maturity off by a true correction anyway.
