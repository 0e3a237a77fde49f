# tape-3: a signature that lost a race failed with `EXPIRED`, and held up its party's transfers

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Two signers signed different amounts under one bank reference in one block. The loser heard `EXPIRED` after two windows, and its
transfer waited as long.

**Cause.** A block drops such an item in silence. The party sent it again until it expired, and kept its sequence number for it.

**Fix.** From edition 4 on, the ledger takes a signature whose bank reference or redemption has gone to another order. It uses up the sequence number,
and the block shows the signer the refusal, as a payment of nothing. Payments also reach a node that was off. The party fails the request with that code.

**Test.** The simulator's `IssuersTest.aSignatureThatLosesARaceFailsAtOnceWithTheLedgersCode` failed before the fix, with and without a restart. Two
of the ledger's tests had expected such an item to be turned away, and now look for the refusal in the block.

**Cost.** The loser pays the fee of one item. A ledger at edition 3 behaves as before, and so does a signature whose signer is removed meanwhile.

**What was not taken.** The node could have asked a replica again and given up on its word. But an item that had just landed would then leave the party
to reuse its sequence number, and to take the next transfer as done.

**The script** took the first signer to get a result for the winner. Both now hear in the same block, so it proves nothing when the loser hears first.
A ported copy takes the signer with `DONE` for the winner, and is otherwise the same.

**Expected to fail.** `LeftAtTheThirdEditionTest` shows what is left at edition 3. At edition 4 it passed.
