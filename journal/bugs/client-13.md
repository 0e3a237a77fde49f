# client-13: unread events hung every other call

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A program that looked up a contract for each page of events deadlocked.

**Cause.** The client's window was as in [client-5](client-5.md).

**Fix.** It is raised likewise.

**Test.** `SharedConnectionTest.eventsThatTheClientLeavesUnreadStopNoOtherCall`.
