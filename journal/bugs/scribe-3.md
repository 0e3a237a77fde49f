# A hub closed an honest sleeper's channel

**Found by** models, once in each of two ways. No money was lost.

| way | cause | fix |
|---|---|---|
| An end woke and accepted a proxy whose lease was long void. | The wait for the payout ran from the verdict, so it was over in the block in which the proxy came to count. | A proxy that counts after its verdict gives the neighbour three windows, as a late verdict does. |
| The hub's owner made one withdrawal after another (tape lead 2). | A channel has one place for a withdrawal. The payout's began a block after the last had ended, and the owner's next came in between. | It begins in the same block. |

Only a new proxy, or the party's own top-up, gives that time. A neighbour can propose top-ups for ever, and would gain three windows by each. We did not keep the
height in memory alone, since `back_by` is read from the saved record and would have been in the past. An end's promise for half-signed money is three windows later,
because its hub gets the same time.

**Tests.** Three cases of `HalfSignedProxiesTest`, and `AbsentNeighbourTest.theOwnersWithdrawalsInARowMakeWayForALoneWithdrawal`, fail without the fixes. The first
version of the last one asked once a block, and passed on the old code.
