# Answers under overload

**Problem.** In an overloaded exit, answers once missed their windows, and we never found where they waited
(`bare-hand-offs.md`). A cheat could ask for the same load at no cost: a lease claim that shows nothing loses no bond, and
voids a live lease unless it is answered. `scenarios/claim-flood.toml` does that to 80,000 leases, while 60,000 updates a
second are offered and a hub of 50,000 contracts dies.

One run of each, on one machine that other work kept at a load average of 70 to 220. So the cores that the system got differ,
and the rows do not compare cleanly. Counts are from the blocks.

| run | cores got | claims | result |
|---|---|---|---|
| 1. As released | 3.7 | 72,432, up to 8,600 a block | Answers came at 150 to 3,800 a block and were still coming as windows ended. **Updates were refused because their contracts had paid out.** Stopped before its audit. |
| 2. Answers first | 5.2 | 73,601, up to 10,000 a block | The last answer came 11 blocks after the last claim. No audit: the drill could not work off its own backlog, which it now bounds. |
| 3. The same | 6.6 | 78,839 in 15 blocks | The starved replicas held election after election, and **answers were again still coming as windows ended.** A hub then crashed; see below. |
| 4. And 1,000 such claims a block | 13.7 | 64,847; hand-offs reached the rest first | All answered, the slowest in 3 blocks. Clean audit. |

**Where they waited.** We did not time each queue. These are the ones that we found by reading, and changed together for run 2:

- A party answered only after working through a block's statuses, 64 for every 512 commands, and saving them. The node's
  `Sentry` now answers from the saved records before any party sees the block.
- A client had 512 KB in flight, about 1,300 answers, for a round trip that includes two log entries. It now has 2 MB.
- Every party and keeper on a path sent the same answers in the same order, so eight clients did the work of one. Each now shuffles its own.
- A replica gave transactions as many threads as answers, and its log took both in order of arrival from up to 24 MB. Answers now have
  eight turns to one, and 1 MB of each kind may wait for the log.

Our suspicion that answers queued behind hand-offs in the client was wrong: they already had queues of their own.

**Why priority was not enough.** Blocks follow the clock, and a block of such claims needs 50,000 signatures checked. Whoever has
too little CPU for that falls behind, however it orders its work. So the demand had to shrink.

| option | |
|---|---|
| Hold blocks back while answers wait to be checked | On paper: forged answers could slow the ledger's clock. |
| Ration such claims where they are submitted | On paper: no change to the log, but first come, first served, so a cheat could shut out honest claims. |
| Bound them in the block | Chosen. The lanes stay fair, and each place can still open one. The bound is in the log's tick, so old logs replay without it. |

Honest parties make such claims only for torn opens, and now get about 1,000 a block.

**The crash** in run 3 was a batch of 17.7 MB, over the keepers' limit. By our reading, statuses had stirred tens of thousands of leases while
the hub's view was stale, and one flush then wrote them all. Beyond 8,192 they now go on the agenda. No test forces that case.

**Left.** Stale hand-offs and stale contract claims can still fill a block, at a bond each. In run 4 the hand-offs were in blocks after 25 s,
but the hubs were repaid only after 91 s, when the overload was over.
