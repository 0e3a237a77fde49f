# broker-2, 3 and 5: three ways past a file's doubts

**Found by** a model that tested [the doubts](../file-doubts.md) on real processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| broker-2 | A blotter that ended in "Total (EUR)" with four sums opened in dollars. | The sheet took that line for a row, and the blotter then dropped it as a total. | The sheet asks the blotter's own test, and a total is a caption. |
| broker-3 | `EUR` passed under "Trade Rate Ccy". | The heading's words were run together, and then had "trader" in them. | The test goes by words, and no heading with "price" is harmless. |
| broker-5 | The message named only a harmless caption, and accepting that line also accepted "Cancelled trades" above it. | One text was kept for each kind of doubt, and a row named only its first cell. | A message names all that its advice would accept, up to eight. |

**Tests.** The last three of `FailClosedTest`.

**Cost.** Messages are longer.

**Wrong guesses.** Taking every line with a missing cell for a caption would let a counterparty's text in one unfinished row stop a whole file.

The first fix let a total in the middle of a file speak only for the rows below it, and left "Route Rate Ccy" harmless. Another model showed both
(anvil-4). A line of sums now speaks for all rows.
