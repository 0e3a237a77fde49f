# exit-3: a hub lent 14 times its cap when opens arrived together

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** With a cap of $500,000 on one neighbour, 60 opens of $120,000 that came at once were all admitted.

**Cause.** The cap was compared with the proxies in the channel's saved version. A lease that was admitted and had no proxy yet counted for nothing,
so every offer of a burst saw the same old total. It was also counted by channel, and not by neighbour.

**Fix.** `Crossings` counts each lease against both its neighbours from its admission until that hop is repaid. It is one of the totals that a start
rebuilds from the leases, and the channel's own count is gone. The budget now also counts principal that is still being recovered, which a lead had
pointed out.

**Test.** `HubLimitsTest.opensThatArriveTogetherStayWithinACapThroughARestart`, for the left neighbour and the right.

**Cost.** A torn open counts against the cap until it is refunded. A hub at its budget takes no new lease in place of one whose principal has not come
back.

**Wrong guesses.** Counting a whole lease until it had ended would have been simpler, but a dead neighbour would then have used up the cap of the live
one on the other side.
