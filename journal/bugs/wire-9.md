# A client with short waits never heard an outcome from a busy node

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With two addresses the Python client waits 2 s at a time. Behind a queue of 14 s its payment was made, and it still returned `PENDING` after 45 s.

**The cause.** Every repeat went to the back of the queue, also that of a request that was done.

**The fix.** A repeat joins the try that is under way. One whose request has ended, or which the party already has, skips the queue. See [one entry for each request](../one-entry-a-request.md).

**The test** is `RepeatsTest.repeatsJoinTheFirstTryUnderAnyTokenAndOnAStream`, with `WaitingAsksTest`.

**The cost.** Each payment or ask costs one more look-up of its id. A mark that is under a second old costs none.
