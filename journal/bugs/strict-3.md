# strict-3: a lease was renewed 100 blocks after its contract had settled

**Found by** `PromisesOnNetworkTest`, in the full check.

**How it showed.** Both ends had settled at block 615. Just then all four keepers were rolled back, and the nodes restarted. The lease got a later
deadline at block 713, and closed ten blocks after that.

**Cause.** The first hub extended the lease before the close reached it, and the judge was wrong to fail that. It is [strict-2](strict-2.md).

Reading for the cause found a smaller bug. The first end drafts a close if the settlement counts, and otherwise a renewal if one is due. A settlement
does not count until it is saved, so a renewal that fell due in between was offered.

**Fix.** `LeaseDrafts` begins no renewal while the contract's standing version is settled.

**Test.** `SettledLeasesTest` stalls the first end's saves from the settlement until past the renewal's time, and fails without the fix. It also shows
that a hub extends a lease whose close was lost, and none whose close has reached it.

**Cost.** None was measured.

**What failed.** The fix was taken for the cure, and the same failure came in the next two runs. The term's number in the record would have told.
Two earlier simulations passed without the fix. One crashed the first end at each effect of a settlement, and the other had a claim's window cover the
time of the renewal.
