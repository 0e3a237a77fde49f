# prover-1: a row that 0.9.0 had amended could not be amended back, and the refusal gave a false reason

**Found by** a model that tested the fix of [teller-21](teller-21.md) on real processes. It was never released.

**How it showed.** On 0.9.0 a trade was cancelled, entered on new terms and amended. After the upgrade, a line with the terms before that amendment was bad, since the row "had these terms before it was cancelled".

**Cause.** For a row that was ever cancelled, 0.9.0 did keep the terms that it amended, in the same list and with no mark.

**Fix.** Such a list cannot be told from that of two cancellations, so the line stays bad, which is the safe side. The refusal now says that the row *may* have had those terms, and the desk gives them a new trade id.

**Test.** None, since only words changed.
