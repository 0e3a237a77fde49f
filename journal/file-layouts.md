# Cells that speak for themselves, and saved layouts

[A later rule](file-cells.md) replaced the passing of unknown cells, and the reading of a midday as its own day.

**The problem.** Lists of headings and words had failed in four releases, in both directions. A month under a heading that was on no list was never
compared with its row ([roam-4](bugs/roam-4.md)). A harmless word that was on no list stopped a file for good ([roam-3](bugs/roam-3.md)). And two kinds of
date were read by a guess ([roam-2](bugs/roam-2.md)). A model found these on real processes, with 16 clean exports and seven headings for a month.

## Words that the reader does not know

| option | the 16 clean exports | verdict |
|---|---|---|
| Lengthen the lists | All read, until the seventeenth | It is what failed four times. |
| Let `--accept-column` switch a known column's rule off | All read | Tomorrow's unknown status, such as `Busted by exchange` in another language, would pass in a daily script. |
| Take only UTF-8, one header and a map of every column and value | All read, after each user writes a map | It would delete about 1,100 lines, but every file that 0.8.0 reads would need a map first. Not built. |
| **Accept one word under one heading** | 4 read as they are, and 12 with the option that their refusal gives | Chosen. Each new word is asked about once. |

A rule for a known column now has three answers: usual, known to speak against the row, and unknown. Only the last is the user's to lift.

A saved layout is only those options in a file. It is kept by the client, so the node stores nothing new and the API gained one field. Accepted lines are
left out of it, since line 14 of tomorrow's file is another row. The first draft of `--save-layout` wrote over any file, so a forgotten argument would
have destroyed the export. It now replaces only a layout.

## Cells that name another month, index or counterparty

Every cell that the file is not read by is now tested, whatever its heading. A cell is *plainly* a period if it has two parts, of which one is a year.
`203504` and `2035.04` do not count, since they could be an id or a price. An index or a counterparty has no shape, so a file of prices is compared with
the names in the desk's own book. An index that the desk has never traded, under a heading other than `index`, therefore still passes.

## Dates

`26-Nov-10` was read with its day first unless the column's dates lay closer together the other way. That misreads one old day, and also the first days of
a run of months. The guess is deleted. The day now comes first only on evidence, and otherwise the user says. The cost is that a short, old history from
a spreadsheet needs `--date-order`.

| for an instant such as `2026-05-31T23:00Z` | verdict |
|---|---|
| Refuse every time that has a zone | It refuses midnights and the usual midday publication, which were read rightly. |
| Refuse only whole hours, as possible midnights | It misses an evening's publication in New York, which is the next day in UTC. |
| Count a weekend's value as a slip | It misses a daily file from Tuesday to Friday. Not built. |
| **Take a midnight, and 08:00 to 13:59 except on a Sunday; ask for the zone otherwise** | Chosen. |

What is left: midnight in New Zealand, and in Sydney's summer, is a midday in UTC. A file from there that has no Monday reads a day early unless its zone is given.
