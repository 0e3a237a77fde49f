# desk-6: a strip that was settled at $2,100 showed $2,400

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** January had matured at $3,000 and still had its lots. The strip was settled at $2,100 with the right gain, and `outcome.price` was
$2,400.

**Cause.** `ForwardReport.addOutcome` spread the whole open gain over all lots, January's too.

**Fix.** The price is worked back after taking out each month that had matured when the settlement was agreed. That height is the contract's last
progress, which 0.5.0 stored too, so old settlements show rightly as well. Months that mature after an agreed settlement no longer get an outcome by
the index.

**Test.** `MaturedMonthsTest.anEarlySettlementsPriceIsForTheMonthsThatHadNotMaturedByThen`.
Since [caller-3](caller-3.md), the tester's script needs `--confirm`. A second model read that copy, and found it as strict.

**Cost.** None. If a month matures between the ask and its signature, the price shown is the one that the signed gain gives the months that were still
open, which is not the one that was typed.

**Wrong guesses.** A new field for the height of the settlement was planned, and proved needless.
