# read-12: an honest end that is away for four minutes froze its contract for good

**Found by** a model that read 0.5.0's known limits. Another showed it on real processes, in one run with a pause of 265 s.

**How it showed.** A payment was sent just after the other end was paused. The payer claimed the contract, the payment failed, and later ones got
`DISPUTED`. Both ends agreed on the balance, and the contract can still be settled or mature.

**Cause.** Promise 10 says that a signed step is decided within five windows. Only a claim on the ledger decides it, and a claim freezes the contract.
A payment was signed with no ping if the contract had been active in the last 20 s, so it could be signed for an end that had gone already.

**The first fix, in 0.6.0.** A payment is now signed only in the batch in which mail about its contract is read from the other end, and a ping brings such mail.
So an end that has gone before a payment is asked for gets none signed, within what [path-1](path-1.md) and [path-3](path-3.md) leave open.
`OptionsTest.aPaymentToAnEndThatHasJustGoneAwayFreezesNothing` is the earlier test of this bug, and now passes.

**What that left.** An end that goes away between its last message and its answer to the signature, which is about one round trip and one save. A contract
with an unbroken stream of payments is nearly always in that state. Under edition 3 it still freezes, but [thaws](../edition-3.md#a-contract-that-thaws) once
that end is back. `OptionsTest.aContractGoesOnAfterAnHonestEndWasAwayAsAPaymentWasSigned` was expected to fail, and now passes.

**Why no change to the party alone closes it.** Some end signs a version first. Take two histories in which the other end then says nothing. In one it
is honest and away. In the other it has signed the version, and keeps it to show if the market moves its way. The signer sees the same in both, so it
does the same in both. Promise 10 makes it claim in the second, and under edition 2 nothing lifts a claim. So it needs a ledger on which two signatures
can lift one, and keepers and hubs that follow that. I did not try such an edition, which also has to undo a hand-off and meet a pot that may have paid.
For payments alone the payee could sign first, since it gives away nothing by that. That is a new round between the ends, and I did not try it either.

**Cost.** A payment takes one more round trip, with no signature or save, unless it waited behind another version. That was not timed. A node of 0.4.0
does not know the ping, so no payment to it is signed until it is upgraded or writes about the contract, where before that held for quiet contracts.

**A mistake in the first fix.** A payment that a move had overtaken was pinged for again, and its four windows started anew. Seed 82400455 found
that. It is now signed again at once, which `aMoveThatOvertakesAPaymentOnceItsLeaseCountsDoesNotProlongTheOption` holds.

**Changed tests.** Three tests needed a payment to be signed with Bob dead or all of Alice's mail lost. They now let the ping through first, and assert
the same.
