# roller-1: a bulk update that was no mark stopped the node

**Found by** a model that tested the second approval on real processes, before release 0.9.0.

**How it showed.** A trading token sent an unwind with `bulk` set, and the node died of a `ClassCastException`. It needed no policy on approvals, and each
repeat would have stopped the node again. Without `bulk` the unwind was done.

**Cause.** Every command but a mark now comes wrapped with the token that asks. `Node.offer` looked inside that wrapper to choose the bulk queue, and
`Shard` then cast the wrapper itself. All earlier tests of `bulk` sent marks.

**Fix.** The cast is gone, since the engine needs none.

**Test.** `SecondApprovalOnNetworkTest.aBulkUpdateWaitsLikeAnyOther`.

**Cost.** None.
