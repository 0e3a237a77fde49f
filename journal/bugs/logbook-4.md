# logbook-4: with a standby's address, a call from a future's callback stops the Python client

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** That thread and the others hung past every time limit.

**Cause.** `Copies._choose` waits for futures that only the same thread completes.

**Fix.** Each copy is asked by a blocking call on a thread of its own.

**Test.** `test_a_callback_may_call_a_node_that_has_a_standby`.
