# Budgeting answers where windows end

**Problem.** An answer that arrives before a window's last block must be in that window, even if
parties dispute with themselves and withhold every answer until then.

**Options.**

1. Budget where windows open: a block opens no more than one block can answer. With windows of one
   length this is the same as option 2, and it allowed about 10,000 leases a block: 40 blocks for
   400,000 hand-offs, measured with the signed form. Smaller hand-offs would gain nothing.
2. Budget where they end, and let a bare hand-off take a later end. The same load took 6 blocks.

**Choice.** The second. Bare hand-offs stop at three quarters of each future block, or one exit
would leave no budget for channel claims over the next 60 blocks.

Bare hand-offs are gone. Brief ones book ahead in the same way, but only when their own end is full: see `brief-hand-offs.md`.

**Packing.** Answers differ in size, and a transaction has a limit on both bytes and items. So a
place is budgeted as 16 KiB less the largest answer, and a window as at least its share of
`itemsPerTx`. Packing in any order then fits, at a cost of 4% of the bytes. The ledger also keeps
only the removal signature that costs a bond, which saves 65 bytes of every lease's booking.
`WindowBudgetTest` fills whole blocks with the largest answers, for seven pairs of limits.

**Free answers.** The budget does not limit answers before the last block. A cheat with many windows
open can sign a higher version of each for every block, at no fee, and the starting design put all
answers ahead of hand-offs. We saw this on paper. Only a window's first answer now has that
priority; further ones come last, with a floor, and are still sure of the last block.

## The budget's figures

A block has 15,693 bytes a place to book, and a window books at least one `itemsPerTx`-th of a place. The ration is 500 claims for each second of block time.
A lane's thirtieth is of the places, or of this budget if it reaches that first. A transaction is split over blocks only if the budget runs out partway, or its items are packed.
