# desk-10: cancelled blotter trades opened from ordinary files

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** A cancelled trade opened when the next file spelt `C5TC` as `C5 TC`. With `--skip-bad-rows`, a trade's line was entered and its
cancellation skipped. A day's file was refused because `1/7/2027 9:15` in `trade_time` could be two dates.

**Cause.** An import compared rows with `equals`, where matching compares index names loosely. It took the first line of an id before it had read the
others. It required a clear date in a column that decides nothing.

**Fix.** An import compares as matching does, and an unchanged row keeps its saved terms. `TradeLines` reads the whole file first and chooses one line
for each id: a cancellation, even one whose other cells are unreadable, or else the first line if no other contradicts it. An unclear time is kept as text.

**Test.** In `BlotterImportTest`: `anIndexThatIsSpeltAnewAmendsNothing`, `aCancellationIsNeverTheLineThatIsSkipped`,
`noLineOfAnIdIsEnteredIfAnotherContradictsIt` and `aTradeTimeThatIsNoClearDateIsKeptAsWritten`. The test of bad rows expected the refusal of an unclear
time, and now has an unreadable month on that line.

**Cost.** A file with a trade and its amendment under one id enters neither. A row's `trade_date` may be text that is not an ISO date.

**Wrong guesses.** None.
