# last-4: a cancellation on amended terms did not stop a live line with those terms

**Found by** a model that tried to break this round's last fixes on real processes.

**How it showed.** A row had $50,000 of collateral. A line cancelled it with $60,000, and a late file had it live with $60,000. The trade opened.

**Cause.** The fix of [recheck-5](recheck-5.md) forgot the terms of every cancelling line.

**Fix.** The row keeps its old terms only if the cancelling line is a reversal, with the other side. Otherwise the line counts as an amendment and a
cancellation, as in 0.5.0, so a still older file with the first terms amends it again.

**Test.** `BlotterImportTest.aCancellationOnAmendedTermsStopsALiveLineWithThoseTerms`.

**Cost.** That older file can open the trade, which the first fix of recheck-5 had stopped. Remembering both sets of terms needs a new format of the row.
