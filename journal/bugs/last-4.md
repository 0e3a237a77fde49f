# last-4: a cancellation on amended terms did not stop a live line with those terms

**Found by** a model that tried to break the last fixes for 0.6.0 on real processes.

**How it showed.** A row had $50,000 of collateral. A line cancelled it with $60,000, and a late file had it live with $60,000. The trade opened.

**Cause.** The fix of [recheck-5](recheck-5.md) forgot the terms of every cancelling line.

**Fix.** A cancelled row keeps the terms that stood, and also records those that the cancelling file gives for the same side. None of them amends it.

**Test.** `BlotterImportTest.aCancellationOnAmendedTermsStopsBothSetsOfTerms`, which failed without it.

**Cost.** A blotter's row is in format 3.

**Wrong guesses.** The first fix took the cancelling line's terms in place of the old ones, to keep the format. An older file with the first terms
then opened the trade.
