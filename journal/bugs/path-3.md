# path-3: an end that could not save still answered a ping, and its contract froze

**Found by** a model that tested the fixes of [read-12](read-12-freeze.md) and [hold-2](hold-2.md) on real processes, before 0.6.0 was released.

**How it showed.** Two of a payee's keepers were paused for over four minutes. A payment that was asked for 20 s into that was signed at once, and the
contract froze.

**Cause.** The answer to a ping writes nothing, so an idle node sent it with no keepers. It then could not save its acceptance of the payment.

**Fix.** The engine drops a contract's ping while fewer than two keepers are in step (`Engine.onKeepers`). The payer keeps pinging, and the payment waits
unsigned. Giving the answer a write to wait for would also work, but would add a save to every payment.

**Test.** `UnsavedWaitsTest.aPaymentToAnEndThatCannotSaveWaitsUnsigned`, which fails without the fix. It tells the engine about the keepers itself, so the
node's one line is not under that test.

**Cost.** After the keepers return, the payment waits for the next ping: two blocks, or a third of a window after a long outage.

**What is left,** by reading. A node takes two seconds to miss a silent keeper, and a payment can be signed in that time. A payee on 0.5.0 answers as
before. Both are part of read-12's known issue.
