# known-12: a stranger's free requests to open put a node over its quota (open)

**Found by** a model that tested 0.5.0's admitted limits on real processes.

**How it showed.** With a quota of 4 MB, 8,000 requests that expired unanswered took 6 MB at the keepers, and the node's own opens were then
`OVERLOADED`.

**Cause.** Requests to open are bounded for each party and not for the node, by numbers that do not depend on its quota. One that fails is kept for 90
days like any contract, with two events.

**Test.** `SafeDefaultsTest.aStrangersInvitationsThatExpireUnansweredTakeNoRoom`, which is expected to fail.

**Not yet tried.** Dropping the expired records is not enough: by the sizes in the report, the events alone would come near that quota, and the count
of failed requests is also what limits their rate. A node learns of its quota only once it is over it, and a blotter rightly sends tens of thousands of
offers to a party that does not trust it. So the keepers must tell a node its room, in a message that a node of 0.5.0 is not sent, and the node must
give strangers a share of that.
