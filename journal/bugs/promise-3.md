# promise-3: a blotter cell that held only a symbol was read as empty

**Found by** a model that tested the promises on real processes during the work on 0.6.0.

**How it showed.** Rows that were ticked as cancelled, or priced in ₩ or ₹, opened as live dollar forwards.

**Cause.** `TradeKind` deleted most signs from a cell, and passed a cell of which nothing was left.

**Fix.** Only an empty cell or a dash passes unchecked. Symbols and currency signs stay in a cell's words, so `live ❌` is bad too. A tick means yes.

**Test.** New cases of `BlotterImportTest.aRowThatIsNotALiveDollarForwardIsRefused` and `aRowThatSaysItIsCancelledIsEnteredSo`.

**Cost.** A file that decorates those columns with symbols is refused, line by line.

**Wrong guesses.** None.
