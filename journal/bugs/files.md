# Files: one cell changed what others meant, or contradicted its row unread

**Covers** field-2, field-3 and field-6, which models found in 0.6.0, and the ordinary cells that it refused.

**How they showed.** `2,20` for `2,200` made four other rows settle at a thousandth of their price, unseen, for a loss of $282,000. A trade opened
although its `Transaction Type` said `Cancel`. A row with `lots = 10` or `currency = EUR` settled all 100 lots in dollars.

**Cause.** Any one unambiguous cell chose the decimal mark of its file, or the order of its column's dates. The guards went by headings alone, and
belonged to the blotter, so the other readers had none.

## The guards

They moved to `api.sheet`, and run when a row's first cell is read, so no reader can leave them out. Every column that a file is not read by is now
checked by its cells, with or without a heading. `Row.mustFit` compares a stated side, size, unit or month with what will be done.

A cancelling word under a known heading cancels a blotter's row. Under an unknown one it only makes the row bad, since it may be about an invoice.

## Who decides what 1,250 means

| option | verdict |
|---|---|
| Any one cell, as before | One slip misreads all other rows. |
| The majority | In field-3 the slip is the only cell with a vote. |
| The separator alone | A spreadsheet in German can save `21.250` a day between commas, which would be read as $21.25. |
| The unit alone | It cannot read an export with three decimals throughout, such as `30.000` lots. |
| Always refuse, and take an option | Safe, but a daily file of `10.285` a tonne would never read by default. |
| **Two of: the separator, the unit, two other cells; and no cell against** | Chosen. A change of one cell can only move another between read and refused. |

These were judged on the cases above, and only the last was built. `SheetTest.noOneCellChangesWhatAnotherMeans` checks that property over 972 files.

Dates have no unit to go by, so they need two other dates. That costs something: the sample fixings, saved as `01/12/2025`, have only one date past
the twelfth, and now need `--date-order`. Dotted dates were at first refused too, and now go by custom.

## The second line of defence

No reader can know that `2.60` was meant as `26.00`. So the node gives each running forward a range, from a fifth below to a fifth above its marks
and its index, and both clients ask before they settle outside it. The contract's own price is no guide once the market has moved, and the index alone
is none for a far month. A fifth is a judgement: it is twice the usual band for marks, and catches a slipped point or swapped leading digits such as 62 for 26. The
node does not refuse such a price, since the API settles at a gain and programs that follow 0.6.0 would break.

## What a second model found

| hole | fix |
|---|---|
| Rows under `Cancelled trades` or `All prices in EUR` read as live dollar trades. A title is skipped unseen, and so is a caption in a column that names no trade. | `Section` carries a caption to the rows under it. They are bad, not cancelled, since a caption's end is a guess. |
| Rows under a second header were read by the first. Its own line was bad, but a blotter can skip that. | The same |
| `Cancelled - duplicate`, `Cxl Date` and `Reversed = Y` passed. | Each clause of a remark is judged, and more headings are known. |
| `Qty = 10 lots`, `UoM = WS` and `Period = Apr` could not be read, and so were ignored. | Sizes may have a unit, and months no year. What still cannot be read is bad under a heading that can mean nothing else. |
| A brokerage in `GBP`, a `Block` trade and a fixing's `Month = 12` were refused, though 0.6.0 ignored them. | They pass. |
| `bulk approve` did not ask about a far price. | It asks. An ask has only a gain, and the first try compared that with the gains at the range's ends. A real network then approved 2.455 for 24.55, since the collateral ran out inside the range. Taking a whole collateral is now far unless the mark or the index does so too (`SettlingTest`). |

The guards are lists of words, so a wording that is on none of them still passes. [Doubts](../file-doubts.md) later replaced the rules for remarks and captions.

## Measured

All on three cores of a busy shared machine.

- `fixings post --dry-run` on 140,000 rows of eight columns, alternately: 11.4 to 12.3 s with 0.6.0, and 5.0 to 5.9 s now. With the guards, and dates
  read only once each, it took 7.8 to 9.6 s. The rest came from trimming cells and splitting ASCII words without patterns.
- Of 200 variants of a blotter, a file of prices and fixings, as spreadsheets and people save them, none had an amount or a term misread. 146 read
  as the original, 50 were refused, three had no rows, and one kept a day number in `trade_time` as it was written. Most of the refused had a damaged
  name or number. The ordinary ones were exponents, day numbers, the dates above, and a line of totals in a file of prices.

**Tests.** `SheetTest`, `GuardsTest`, `PricesFileTest`, and `OnANetworkTest.aFileMarksSettlesAndApprovesExactlyWhatWasShown`.
