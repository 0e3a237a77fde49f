# Keepers on a slow line resent spent notices until no answer got through

**Found** by a model that tested this release's notices on real processes. No release had the bug.

**How it showed.** A desk went off with 1,100 payments signed, and its keepers had 2 Mbit/s each. Once the notices fell due, each keeper filled its line with
them. Four minutes later a cheat claimed a stale version, no answer landed, and the desk lost $50,000.

**Cause.** A keeper sent up to 1,024 notices of each log to every replica, ten times a window, also after they had acted. It waited for the last lot, but that
wait timed out after 3 s while the bytes stayed on the connection. Answers queued behind them.

**Fix.** A replica gets no notices while it has yet to reply to the last, and a batch is at most 16 KiB. One thread sends for all logs in turn, so that holds
however many sleepers or guests a keeper has. No batch leaves while an answer lacks its receipt, but for one in each tenth of a window. A notice that every
replying replica refuses rests for as long as it has been due, and at most four windows.

| option | verdict |
|---|---|
| Connections of their own for notices | Five of those would still take most of the line from the one that carries answers. |
| Forget a notice at `ALREADY_DONE` | The ledger also says that of one which is only queued, or behind another's window. |
| No notice at all while answers are under way | A member that kept claiming could hold back every sleeper's notices. |

None of those was built.

**Test.** `NoticeSenderTest` has a test for each of the three rules, and each failed with its rule taken out.

**Cost.** Notices go at one batch for each round trip, which was not timed. One that was behind another's window can be late by as long as it had waited. A
keeper's copies for its peers still share its line with answers, on connections of their own.
