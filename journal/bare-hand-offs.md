# Bare hand-offs were faster, and lost

This reverses the choice in `hand-off-size.md`. The party's side of it is
`alternatives/bare-hand-offs.patch`.

**The idea.** A hand-off that shows only a lease's terms is 66 bytes and not 423, so 400,000 fit in 6
blocks and not 40. The signatures follow as an answer within the window. A party that holds them knows
that it can supply the proof, so it repays its neighbour at once. If no proof comes, the lease is void.

**Why we believed it safe.** The proof is an answer like any other, and promise 7 gives every answer a
place. A million simulator schedules found no loss in it, and neither did a model's review that was told to
suspect it most.

**What happened at full size**, with about 380,000 contracts on the dead hub:

| run | proofs | result |
|---|---|---|
| 1, one machine | Sent at once; every party repeated them from a third of the way into the window | 388,000 answers waited in one hub process, and the heaps of nodes and replicas filled. Stopped before its audit. |
| 2, 100 machines, 5,000 updates a second | The same | Repaid in 86 s. Clean. |
| 3, one machine, overloaded | Paced by the window's end, fallbacks at half a window, larger heaps | Repaid in 97 s. Clean. |
| 4, one machine, overloaded | As in 3, with shorter commit waits | **Live contracts ended.** 81,810 updates were refused because their contract had paid out, and the audit reported killed contracts, lost marks, and leases decided on less than their ends held. Stopped during its audit. |

In run 4 some proofs did not reach the ledger within their windows. We did not find where they
waited. The machine had entered the exit with a backlog of updates, parties work off a block's statuses
behind their clients' commands, and each keeper's watchtower is one thread, which was three quarters busy in run 3.

**The wrong guess.** We counted on the assumption that a party or its keeper reaches the ledger in
every window. That is a fair thing to assume of one answer. We had made it a matter of throughput: 400,000
answers against a clock, needed by honest parties with no cheat anywhere, at the moment when the system
is busiest. The simulator's work takes no time, so it could not see this. The design's own rule was that
a full ledger costs time and never principal, and we had traded that away for speed. Nor did we get the
speed: the hand-offs were in blocks after 73 s in run 3, not 12, because the nodes were the limit and
not the ledger.

**Choice.** Parties always show the signatures, and rely on no hand-off until the ledger shows its
version. Such a hand-off can be late, but it cannot lapse. In the next full-size run, 391,514 contracts were
repaid in 123 s with a clean audit.

**Removed from the ledger.** It went on accepting them for one release, so a neighbour could tie up a channel with
invented terms for three windows and one bond. It now refuses them, and the proofs lane, the longer windows of
`window-budget.md` and the watchtower's wait are gone. A replica replays its log through the same rules, which left two ways:

| way | cost |
|---|---|
| Refuse them only where submissions are checked, which is not replayed | Any old data opens, but all of that code stays for good, for something that no party of ours sent. |
| Remove the rules, and stop on data that still needs them | An upgrade step for a ledger that took one since its last snapshot. |

We chose the second. It is exact: the check passes no such item, so one in a log must be old. The empty lane keeps
its place, because floors take turns by position, and without it honest logs would replay in another order.
`ReleasedDataTest` replays 480 blocks that the release made.
