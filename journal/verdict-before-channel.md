# The verdict comes before the channel

**Problem.** In seed 50020575 an open tore between two honest hubs. The one that had signed could refund only by the verdict VOID, and its claim was queued behind the ledger's ration.
The one that had not signed saw no payout for `max(3W, L/8)`, and closed their channel. That breaks promise 4. The simulator had excused it whenever the claim's window was open, and this claim had none yet.

The same could happen with a fast hand-off. A party that has signed a torn renewal cannot repay until the pot is judged, and claims on pots share that ration.

| option | result |
|---|---|
| Widen the excuse to queued claims | Not built. The channel would still close, with all its other leases, and a closed channel pays no proxy without the verdict either. |
| Wait while blocks spend their whole ration | Not built. A party sees only its own statuses, and a stranger's flood would keep a cheat's channel open for as long as it paid. |
| Claim the verdict when the wait is over, and then wait as long again | Not built. A neighbour that is gone would hold the money for twelve hours and not six. |
| Claim the verdict when the wait is over, and then wait three windows | Chosen (`Arrears`). A neighbour that is gone holds it four windows longer. |

The party's own claim gets its share of each block, whatever the neighbour's queue, and is the claim that it would have made once the channel had closed. So leaving takes no more transactions than before.
Nothing new is stored: a verdict that comes over `max(3W, L/8)` after arm-by or the hand-off starts the short wait, and an earlier one the long wait as before. `back_by` allows for the four windows.

The excuse is gone from `Exits`. `ArrearsTest` has both cases and the neighbour that still refuses, and the mutation `ration-closes-channel` puts the old rule back.
