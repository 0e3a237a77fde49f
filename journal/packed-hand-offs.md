# Missed deadlines on a ledger that had room

**Problem.** `scenarios/merged-exit-full-stop.toml` has four places a block, spam, a mute hub and a full stop. In one run 48 of 1,434
leases were handed off late, and in four more 72 to 82. No money or contract was lost.

**How we knew.** A scratch build of the replicas logged every transaction that was queued or had its turn. In one run, with the others alike:

| blocks 78 to 124, from the exit's start to the first deadline | |
|---|---|
| Places | 188 |
| Taken by the floors of answers, claims and the rest, nearly all for spam | 120 |
| Hand-offs of spammers, who hold three quarters of the money | 49 |
| Stale hand-offs, one to a transaction, which the drill sends with the parties' own keys | 11 |
| Real hand-offs | 8, with 431 leases |
| Leases due in blocks 124 to 133 | 233, which four places can hold |

So it was not capacity. The parties had 19 places, with room for 1,300 leases, and the full stop cost no block. They sent their first hand-offs at once. But:

1. A place held one transaction as it was signed. Hand-offs at their hashed slots, and fallbacks, left a few at a time, and those took a place each.
2. Several parties send the same leases. A transaction of 69 took a place for the 14 that were still wanted.
3. A party packed its leases in the order of their addresses, so the urgent ones were spread over all its transactions.

**Options.** The runs used `--cores 4`, on four cores of 8-core machines that two to five such runs shared.

| | runs | missed | last hand-off after |
|---|---|---|---|
| As it was | 4 | 72 to 82 | 75 to 78 s |
| The party sorts by deadline | 4 | 84 to 231 | 121 s in the one run that reported it |
| The ledger fills a place from its sender's further transactions | 2 | 0 | 60 s |
| **Both** | 9 | 0 | 60 to 63 s |
| The party holds hand-offs back while it has some in the queue | on paper | | |

Sorting alone was our first guess, and made it worse: the small transactions then went ahead of the full ones. Holding back
would mend only the first cause, and a party cannot see the queue.

**Choice.** Both. A place holds no more items or bytes than a transaction, so it is what the sender could have signed had it known the
queue. The shares are unchanged: up to block 122 the parties had 16 to 22 places where they had had 16 to 18, and put 918 to 1,225 leases in them where they had put 373 to 478.
This scenario does not need the sorting. We kept it because otherwise a sender with more leases than places is served in no useful order.

**What it costs.** It changes how blocks are made, so the log's entry for a block has a new tag, and older entries replay by the old rule.
Spammers' hand-offs are packed too. An exit whose transactions are full gains nothing: 40,000 contracts at 30 places a block were repaid in 42.9 s before and 43.2 s after, in one run each.

**Checked.** `cheats`, `stop-mid-exit` and `merged-exit-old-disks` were clean, and the promise check's seed 5001 held. Of the simulator's seeds
52,000,000 to 52,099,999, all pass but 52,046,596. That one also failed without this change: the simulated cheats
alone passed the limit of 20,000 submissions in a block, by collecting every pot and proxy again and again. [Only eight such sweeps a block](review.md#review-of-packed-hand-offs-and-pacing) now count.
