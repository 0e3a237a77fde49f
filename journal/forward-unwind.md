# How an unwind pays out

**Problem.** A partial unwind should hand both ends cash while the contract goes on. A lease pays
only once, when it ends, so the rules have no way to move cash themselves.

**Options.** We reasoned about these and built one; nothing was measured.

1. A new kind of lease version that pays out a part. Every hub would sign it, and the ledger and
   each proxy would need a rule for a lease whose total changes.
2. Keep the gain in the state until maturity. It frees no collateral, which is the point of
   unwinding.
3. Keep the realised gain in the state, and report each end's stake as its remaining collateral
   less that gain. The contract then moves to a smaller lease by an ordinary re-route, and the old
   lease refunds at its own stakes.

**Choice.** The third, because it adds nothing to the protocol. The refund less the new stake is
exactly the unwound share: $45,833.33 and $20,833.33 in the worked example.

**Cost.** An unwind needs a path with room for the second lease while the first still stands. A
gain larger than the winner's remaining collateral stays in the contract until it settles, since a
stake cannot be negative.

**Overflow.** Refusing overflow is right for terms and updates, but a refusal at maturity would let
a publisher lock a pot for good with one huge value. The price move is therefore clamped to the
collateral before it is multiplied, which gives the same answer and cannot overflow.
