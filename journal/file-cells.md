# A cell that is not understood stops its row

**The problem.** Lists of harmful words and headings had failed in five releases. A model wrote 13 files against those of 0.9.0, and each was misread. Blotters, curves and fixings also had
three different checks, so a fix for one left the others open.

| option | verdict |
|---|---|
| Longer lists | It is what failed five times. |
| Pass unknown text, but list it | A daily script reads no list, so `subs failed` would still open. |
| Require a saved map of every column, and delete all word lists | It deletes about 1,100 lines. But no export would read without a map, and a column of remarks that the map ignores has no guard at all. Not built. |
| Stop unknown words, but pass all figures | A length of 91 days, a strike and a flag of 0 are figures. |
| **Stop whatever is not understood, until the user accepts it** | Chosen. The lists that remain name what is harmless, so a gap in one costs an option and no money. |

`OtherCells` is the one check. A reader tells it what it takes the row for, as a `Meaning`, and `Fit` says whether a cell agrees, differs or is unknown. This replaced the curve's survey of which
words its other months had, the comparison with the names in a desk's book, the list of headings whose currency does not count, and the guess that a midday in UTC is the same day everywhere.

**Free text.** The first plan was to send users to `--accept-column`. That also lifts the guard for `cancelled`, so every desk with a column of remarks would have lost a check that 0.9.0 had.
`--accept-word 'comment=*'` lifts only what is unknown. It needs no new field in a layout or a request. For the same reason `Doubt` and its words stay, and the reader grew by about 500 lines.

**The check.** An accepted file with one cell changed must read differently, be refused, or name that cell as ignored. `OneCellChangedTest` and `BlotterImportTest` try 10 to 15 texts in each cell.
They found two faults in the first draft: `sell` passed as the status of a purchase, and `C5*` as the name `C5`.

**The cost.** A source with a column of remarks or codes needs one layout. The sample files had such a column, and now have a title in its place. A time with a zone needs `--time-zone`
unless it is a midnight.

**What is left.** A title, a `book`, a column of names and a column that the user accepted may hold words that the reader does not know. They are listed or kept, and stop nothing. Stopping every title
would refuse most exports on every day, since titles hold dates. A file with no stated zone, whose times are all midnights in UTC, is read as dates, though New York's 19:00 is written so.
