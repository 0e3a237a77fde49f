# recheck-5: a cancellation written as a reversal let the live line open again

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A purchase was cancelled by a line with the side `sell`. The first file came again, counted as an amendment, and the trade opened.

**Cause.** The cancelled row took the cancelling line's terms.

**Fix.** It keeps the terms that stood, or those of a live line in the same file. Keeping them after any cancellation caused [last-4](last-4.md).

**Test.** `BlotterImportTest.aCancellationThatIsWrittenAsAReversalStillStopsTheLiveLine`.

**Cost.** None.
