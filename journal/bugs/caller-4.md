# caller-4: a second title line undid `Cancelled trades`

**Found by** a model that tested 0.7.0.

**How it showed.** Trades opened under `Cancelled trades` with `Booked 2027-01-07`, and under `All prices in EUR` with `EUR/USD 1.0850`.

**Cause.** `Section` ended an objection on weaker evidence than it needed to raise one.

**Fix.** No text ends one. Only `--accept-line` does, as [the decision](../file-doubts.md) explains. Captions of several cells, and those under the last
row, now count too.

**Tests.** In `FailClosedTest`, `noWordsAroundItOrAfterItLiftADoubt` and `acceptingALaterCaptionFreesOnlyTheRowsUnderIt` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** `Cancelled trades excluded`, and `Live trades` after a cancelled section, need the option. `GuardsTest` no longer asserts that they pass.
