# A curve's quarter still priced one month

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A quarter was given by its first day, with 91 under `Days`, or with an accepted `Quarter` under `Contract Type`. It priced April alone. A title with an older date passed too.

**Cause.** Figures were never doubted, and columns with a rule of their own were not compared with the period.

**Fix.** By [the rule for cells](../file-cells.md), a figure under an unknown heading stops its row, and an accepted word is still compared. A title's date must be that of `--date`. This ends what [ledgerdesk-1](ledgerdesk-1.md) left.

**Tests.** `CurveFileTest.aQuarterIsNotReadAsItsFirstMonth`, `anAcceptedWordIsStillComparedWithItsPeriod` and `whatIsNotTheDaysDollarPriceIsRefused`.

**Cost.** A column of figures with an unusual heading needs `--accept-word` once.
