# deal-1: an import cancelled a trade that was live or still on offer

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** A seller's first file had a trade as cancelled that trust had already opened. The receipt said "1 cancelled", the contract stayed
live, and nothing was unmatched. An offer made by hand was not withdrawn either, and opened later.

**Cause.** A cancelled row with no contract counted as finished, so nothing ever compared it with the contracts. Only rows that were already saved had
their offers withdrawn.

**Fix.** An import looks up the contracts of every cancelling line first. The line is bad if its trade is running, and otherwise its offers are
withdrawn before it is saved. A pass also checks cancelled and expired rows, and an open under such a row's id sets one off, so the row then says
`opened` or `opened differently`.

**Test.** `BlottersOnNetworkTest.aFileCancelsAnOfferMadeByHandAndIsRefusedOnceThatHasOpened` and `aCancelledRowSaysSoIfAPersonOpensItsTrade`. Both
failed without the fix. The finder's script reads the state of a row that is now refused and so never saved; a copy that allows for that holds.

**Cost.** An import with a cancelling line reads the party's contracts twice. A party with a closed row looks up each contract that opens, and reads
its contracts once at each start.

**Wrong guesses.** Saving the row with its contract after the withdrawal looked enough. It would have missed an offer that a person approves days
later.
