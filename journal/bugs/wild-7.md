# With a round trip of just over a second, a payment stayed unsigned for minutes

A model that tested 0.7.0 found it. Both ends answered, and on slower lines the same payment was done.

**Cause.** A payer signs when it hears the other end, if the write for its latest ping is saved. It pings every two blocks. A reply took a little
longer, and so always came while the next ping's write was unsaved.

**Fix.** The save of the ping before counts too, if that was at most three blocks earlier. Any fixed pause between pings would only have moved the round
trip that is caught.

**Test.** `UnsavedWaitsTest.aPaymentIsSignedThoughSavesAndMailEachTakeAboutHalfABlock`.

**Cost.** The proof that a payer's keepers work can be one ping older.
