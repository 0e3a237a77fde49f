# A payment that was long pending was paid twice, since its id's 90 days ran from the first try

**Found by** a model that tested leads on real processes.

**How it showed.** A payee was off for 85 days, and the payer's client heard `PENDING` all that time. The payment was then made. The client's next try came 11
days later, and paid again.

**Cause.** A request's record kept the height of its first try, and both the sweep and the archive counted from that.

**Fix.** The first outcome moves that height. No format changes.

**Test.** `LateOutcomesTest.aPaymentThatWasLongPendingIsRememberedFromItsOutcome` failed before the fix.

**Cost.** A record is kept longer by the time that it was pending.

**Left.** By reading, a record that is still pending after 90 days is swept, and the next try makes it anew. An open's record is always pending, so the sweep
cannot simply spare them. A request that an earlier release finished counts from its first try.
