# deal-8: a mark's failure gave back the count of a deal under its id

**Found by** a model that tested deals during the work on 0.6.0.

**How it showed.** A trading token with a limit of $100,000 staked $450,000. It used each open's request id for two marks first, and withdrew one.

**Cause.** A mark has no record while it is under way, and only its waiters kept other requests from its id. A second mark's reply or a restart cleared
those. The first mark then ended under the deal's record, waiters and count. Filing a mark also overwrote whatever record had its id.

**Fix.** A mark is waited for by its id and its contract, apart from all other requests, and its replies touch no count. It writes only to a record
with its own digest. If another request has the id, the mark's record is under a second id. This replaced a first fix of [audit-2](audit-2.md), which
covered only marks that were done.

**Test.** `ReusedIdsTest.aMarksEndLeavesADealUnderItsIdAlone`.

**Cost.** Filing a mark reads its id's record first. A request elsewhere under the id of a pending mark is carried out, where it got `OVERLOADED`.
