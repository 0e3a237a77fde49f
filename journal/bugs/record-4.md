# record-4: `back_by` slid, and was missed when the other end was away

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A handed-off stake was promised 60 blocks after maturity and paid after 322. Meanwhile the promise stayed 60 blocks ahead.

**Cause.** `Release` counted only the ledger's windows, from the present height, and not the node's own waits for the other end.

**Fix.** It counts from heights in the lease's record and from maturity. It adds the wait for a settlement, and then those for a close and a release, since
the other end may settle at the last moment and go. The height moves only once it has passed, as when this node was off.

**Test.** `MoneyOnNetworkTest.everyCentIsAccountedForThroughAHandOff`, and `AbsentEndOnNetworkTest`, which waits for the payout with the other end
gone. The finder's script waits 60 s for `back_by`, which is less than the payout took, so no
true answer can pass it. I ran a copy that waits 200 s.

**Cost.** The promise is later, by a quarter of a lease length or more. Money comes back as soon as it did.
