# margin-3: a curve that was corrected in time still moved cash

**Found by** a model that tested real processes. A publisher posted P5TC's file under the name C5TC, and at once posted it again under the right name. C5TC kept the slip's price, and a buyer paid $390,000.

**Cause.** A month that a curve leaves out keeps the last price that was posted, even one whose own curve never counted. A correction that only dropped a row was taken for a repeat, and posted nothing.

**Fix.** The ledger's rule stays, since signed portfolios pay by it. The publisher's node refuses a correction that would leave such a price, and names the price to put back. `--confirm` keeps it.
[The decision](../left-out-months.md) says why it does not put the price back itself, and how it tells a correction from another index's file.

**Cost.** A correction with only the wrong rows needs `--confirm`. A price for a month that had none cannot be taken back, and can only be replaced.

**Tests.** `CurvePostsTest`. One test misplaces a row in 300 random files, and requires that every correction which is taken leaves just the prices that were meant.
