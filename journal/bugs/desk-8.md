# desk-8: a top-up that put a final gain at risk counted for nothing

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** A buyer had made $900,000 final by an unwind. A trusted seller then raised the buyer's collateral from $100,000 to $900,000, trust
approved it under a limit of $100,000, and `trust_used` stayed at 0. The month fell, and the buyer lost $800,000 more than it could have before.

**Cause.** Trust, tokens and the approval's text measured risk by the stake, which is the collateral less what is realised, and never below zero. It
was 0 before and after.

**Fix.** The rules now also give `collateral`, which is what stands behind the lots that are left. `AskEffect.raised` takes the larger rise of the
two, and is the one measure for trust and tokens. Trust compares collaterals, and not stakes, to see whether a deal is one-sided. The API's
`effect.collateral` gives it, and the command line and the console show it when it is above the stake.

**Test.** `TrustLimitsTest.aFinalGainThatATopUpPutsAtRiskAgainCountsAgainstTheLimit`.

**Cost.** A gain that is put at risk again counts against the limit for good, even if it is never lost.

**Wrong guesses.** The first plan was to count it like a stake, and to give it back when the contract ends. But the cap that lets a repeated top-up
count once would then have let the same room be lost twice, once as gain and once as stake.
