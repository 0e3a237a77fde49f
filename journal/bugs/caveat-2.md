# Hubs extended a settled contract's lease for 17 days if its ends switched off

**Found by** a model that tested 0.7.0.

**How it showed.** Two desks settled while their hubs restarted, and switched off. The first end then paid over 16 days' interest.

**Cause.** Only a running end closed such a lease or handed it off, and hubs extended it by its mandates.

**Fix.** An end leaves its keepers a [notice](../notices.md) for each lease that backs nothing. While a settlement or a move is undecided, it leaves one
for each of the contract's leases, and the ledger takes those that the decided contract does not need. It needs edition 4.

**Tests.** In `NoticesTest`, `theInterestStopsThoughTheHubsMissedTheClose`,
`theInterestStopsAfterASettlementThoughBothEndsAreOff`, `onlyTheOldLeaseOfAnAcceptedMoveIsHandedOff` and
`theLeaseOfAMoveThatWaitsBehindAMarkStopsEarning`.

**Cost.** Through three hubs an open makes 17 signatures in place of 15, a re-route 47 in place of 36, and a close 28 in place of 23.

**Left.** A lease whose contract settled at maturity gets its notice after six hours, and only from the first end. A whole month settles together, and
running nodes must have time to close it without the ledger.

**Expected to fail.** `LeftAtTheThirdEditionTest` shows what is left at edition 3. At edition 4 it passed.
