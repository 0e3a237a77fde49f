# margin-1: a waiver lasted ten minutes

**Found by** a model that tested real processes. Two owners agreed a large trade with a waiver, on stakes of $10,000. Ten minutes later, with no new curve, the nodes raised both stakes to
$1,800,000 and paid $6,000.

**Cause.** The state does not record a waiver, so `PortfolioDrafts.due` found the margin step due at the very curve that was waived.

**Fix.** Each end notes the waiver's curve in the kind of record that already holds trades' ids, and `due` changes no stake at that curve. A freeze that leaves the waiver out ends it.
The state alone would not do: an end that is short at its own curve may be so by a month's maturity, and a waiver may leave an end off its target and not short.

**Cost.** One small record for each waiver. No format changes. A first end on 0.9.0 still asks for the step, and a second end on this release refuses it. A second end on 0.9.0 is not asked.

**Tests.** `MarginStepsTest.aWaiverLastsUntilTheNextCurveAndOutlastsARestart`, and `MarginStepAudit` in every calm schedule.
