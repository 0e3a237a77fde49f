# teller-1: after a standstill of the ledger, `keelrow events` gave earlier events a wrong time

**Found by** a model that tested real processes. It paused the replicas for 45 s. The statement still dated an earlier transfer 23:53:41, and `events`
now said 23:54:26.

**Cause.** The command counted back from the present, with every block at its usual length, although each event carries its block's time. The console's
latest events did the same.

**Fix.** Both print the event's own time. For other past heights, such as a fixing's or a pot's, clients have only the height. They now say "at least 20 s
ago" with the block, and give no date. The exact time there would need a new field in each of those messages.

**Test.** `PastTimesTest`.

**Cost.** A past height that is not an event's no longer shows a date.
