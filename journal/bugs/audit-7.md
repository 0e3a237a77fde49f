# audit-7: a pot was promised back early although a move could still name its lease

**Found by** a model that tested the code for 0.6.0.

**How it showed.** A lease was handed off while the move to it was half signed. `ListMoney` promised the stake in six hours, and once the move was done,
at maturity.

**Cause.** `Release.ofPot` went only by the lease that the held version names.

**Fix.** Unless the contract is frozen, the pot of a lease that is no older than that one is promised for maturity too. The versions that this end has
signed would not be enough, since the second end may not have had the proposal yet.

**Test.** `ReleaseTest`.

**Cost.** The pot of a move that failed is shown with a late block, though it is released as soon as before.
