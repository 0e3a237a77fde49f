# ask-4: a token's failed re-route stopped counting, though its lease had earned interest

**Found by** a model that read the code. The simulator then showed it.

**How it showed.** A re-route's lease armed, and the other end never signed the move. The request failed, and the token's count went back to zero.
So a token could pay dear hubs for minutes at a time, again and again, outside its limit.

**Cause.** A failure gave back the whole count.

**Fix.** When the lease of an open or a move arms, its deal notes the most that the lease can cost if it backs nothing. That is its interest for 24
minutes, which covers every wait before it is closed or handed off. If the request fails, that much goes on counting, up to what the deal counted for.

**Test.** `TokenUsesTest.aRerouteThatFailsGoesOnCountingForTheInterestOfItsLease`, which failed without the fix.

**Cost.** One more small write for such a deal. A re-route that names no higher price still counts for nothing, although two leases earn interest
while it lasts.

**Wrong guesses.** Keeping the whole count would have let one failed open use up most of a day's limit.
