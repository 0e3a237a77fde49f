# Stale claims stood while keepers on thin lines read an exit's hand-offs

A model that tested 0.8.0 found it. With a dead hub of 14,000 leases, keepers on 0.25 Mbit/s and a window of 15 s, all 13 stale claims stood.

**Cause.** A keeper was sent every status of its accounts, in order. A node's own answers waited in the same way. Drills hid it, because a cheat's own
honest node answered the claim.

**Fix.** Keepers, and nodes that are behind, [follow only windows](../window-feed.md).

**Test.** `WindowFeedTest`, and `ServingTest.aFollowerOfWindowsGetsNothingElse`.
