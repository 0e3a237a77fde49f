# A waking end closed its channel with an honest hub

**Found by** a drill in which 150 traders slept for five minutes among their resizes, on five and on six busy cores. The largest traders then closed 16 and 5 channels,
because "the neighbour would not pay out".

**Cause.** A paused node is given the blocks that it missed one by one, so each verdict bears the date of its own block. The wait for the payout had
therefore run out before the node woke. All that was left was the one window that every wait gets after a pause. A line of logging showed each of the 16 claims
24 to 26 blocks after the waking, with a window of 24. We take the node to have been still at its backlog then.

The simulator showed two more cases of the kind.

- A hub signs nothing during its lone withdrawal, which lasts longer than that window.
- A party noticed a pause only by an overdue visit or an old unsaved write. One with neither claimed the channel at once.

**Fix.** An end closes no channel over a proxy until an hour, and at least four windows, after it woke and caught up. An overload can add six hours
at most. Work that has long waited for a fresh view now counts as being behind.

| option | why not |
|---|---|
| Start the whole wait again | A member who is never awake for three hours would never close a cheat's channel. |
| Wait only while the channel makes progress, or a lone withdrawal is open | The progress may be in the node's own unread mail. |
| Date a verdict by when it was read | An end that wakes for a moment, and sleeps again, would have the same bug. |

**The first fix was too wide.** It gave the hour after any restart or lag, and so told every end that its money would be back an hour later than 0.6.0 did.
Every end also waited three hours after a late verdict, so one that never slept missed the promised block for a torn open's stake. Now the hour follows
only an absence of over an hour. The three hours are only for a verdict that came before such a waking, or within an hour of it.
A party [saves when it ran](restarted-waits.md), so it can tell a brief restart from a sleep.

**A resize that failed after waking** had another cause. Its move was queued, and its new lease then stopped counting for a moment, as it does while a
later term is unsaved. The proposer dropped the move, and now keeps it. `QueuedMovesTest` failed without that.

**Wrong guess.** We first blamed the hubs' lone withdrawals. None was open at any of the 16 claims.

**Test.** `WakingEndTest`. Five of its ten cases failed without the fix. One more run of the drill on five cores closed no channel.

An end that was slower to read its mail than these waits still closed its channel. That was [k1-9](swamp-4.md).
