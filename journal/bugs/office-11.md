# office-11: a desk that went off after signing kept a settled contract in its books

**Found by** a model, on running processes. A buyer's node was killed on Monday between the two signatures of a settlement, and came back on Thursday. The seller's books had the contract closed on Monday.
The buyer's had 30 open lots and a gain of $60,000 a day until Thursday, with no warning. Opens, unwinds and portfolios' trades were dated in the same way, and [strict-5](strict-5.md) had left the case of a claim open.

**Cause.** Each end dated a step by the block in which it learnt that the step was complete.

**Fix.** [A step belongs to the block in which its proposer signed it](../days-and-doubts.md#steps), which the proposal now names. A forward that is not settled early is closed at its maturity, as a portfolio already was.
While a step may still come to belong to a day that is over, that day's book says so.

A settlement is dated so under every edition. The other steps need a new field in their events, and so edition 6. Until then, one that completes over a window late puts the days before it in doubt.

**Test.** `StepDatesTest` and `BookDaysTest`. In every simulated schedule, `StepEventAudit` compares the two ends' dates of each step.

**Cost.** A deal's proposal waits until the other end has seen the block that it names. An event takes a byte more if its step was signed in an earlier block. The first book of each day reads every live contract again.
