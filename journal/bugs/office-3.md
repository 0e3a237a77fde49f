# A file with no `book` wiped the books of its trades

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A broker's recap of two open trades was imported. It amended both, and a closed month's result lost its books.

**Cause.** `TradeFile` took a missing column for empty cells.

**Fix.** A row keeps its `book` and `trade_time` if the file has no such column. An empty cell in that column still clears one. The reference now says that a trade takes its earlier results to a new book.

**Tests.** `BlotterImportTest.aFileWithoutAColumnOfLabelsErasesNone`.

**Cost.** None.
