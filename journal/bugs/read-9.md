# read-9: a proxy written off twice, and a settled contract that showed a stale version

**Found by** models that reviewed 0.5.0, and admitted in its journal. Neither had been run. Both were shown here in the simulator, and not on real
processes. The third part of read-9 is in read-9-torn-rate.md.

## Written off twice

**How it showed.** A channel closed at a stale version and was empty, so an end wrote its proxy off. The neighbour then had the ledger pay that proxy.
The channel owed the same money again, and a second `CHANNEL_CLOSED` told of it as a new loss.

**Fix.** When a lease's status shows a payout of a proxy that the party has already ended, `WriteOffs.beforeStatus` notes that share as told.

**Test.** `StaleCloseTest.aProxyThatTheNeighbourHasPaidAfterItsWriteOffIsNotWrittenOffAgain`, which saw two events without the fix.

**Wrong guess.** Counting the proxy as written off in the channel at once needs no later status. But it would hide what the channel comes to owe for
another proxy, which would then be booked as paid.

## The stale version beside the right payout

**Cause.** A contract kept showing its settlement after a stale freeze only if it had ended before the claim. One that still waited for an earlier
lease had not ended.

**Fix.** It also keeps it if both versions name the same lease, and that has paid exactly the settlement.

**Test.** `FreezeAfterSettlementTest.aContractThatWaitsForAnEarlierLeaseStillShowsItsSettlement`.

**Cost.** None for either.
