# What an open must save, sign and send

**Problem.** An open through three hubs was measured at 27 saves, 55 records, 17 signatures and 18 round trips. The goals were 14 round trips as timed with 100 ms between
processes, and two fifths less processor time. We went through each item, to keep only those that a rule needs.

**Result.** Two saves and one record had no rule, and are gone. **The goals are missed.** An open still takes 15 round trips by count, and was timed at 16.9 and 17.3 in two
phases of one run. All that is left rests on one of [the eight rules](../docs/protocol.md#what-an-honest-party-does) or on a promise, so more needs a change to those.

**Method.** `LeaseWorkTest` runs one open among five quiet parties. A save takes one round trip, and a message half of one. No write shares a save with another open's
there, so it counted 33 saves and 56 records. Below, A and B are the ends, and the hubs are 1 to 3.

## The saves

Those in bold are on the longest path. Its other six round trips are twelve messages.

| at | who | records | why |
|---|---|---|---|
| 0 | A | terms, contract, request | A request that is pending can be read, and outlives a restart. The ask does not wait for it. |
| 0.5 | B | terms, contract | No rule. **Now joins B's save at 5.** |
| **1** | A | lease, contract, channel | Rule 1, for its proposal. [The offer waits too](bugs/an-offer-before-its-save.md). |
| 2.5, 3, **3.5** | each hub | lease, channel | Rule 1, for its proposal on the right. Hub 1 accepts on the left in the same save. |
| 4 | B | lease, contract | No rule. **Now joins B's save at 5.** |
| 4, 4.5, **5** | 2, 3, B | channel | Rule 1. The acceptance is saved, sealed, before it leaves. |
| 3.5, 5, 5.5, **6** | 1, 2, 3, B | channel | Rule 3. Keepers are shown that version, which they must not see before the last save is certain. |
| 4, 5.5, 6, 6.5 | A, each hub | channel | Rule 3. The proposer saves and shows the complete version. |
| 5, 6.5, 7, 7.5 | A, each hub | lease, event | Rule 1. The record with all of its proxies stands for the signature. |
| **7** | B | lease, event | Rule 1, for its signature. |
| **10** | A | lease, contract, notices | Rules 3 and 6 for the lease, and rule 1 for the contract's proposal. |
| 10.5, 11.5, 13, 14.5 | B, each hub | lease | Rules 3 and 8. Keepers defend the complete term. |
| **11.5** | B | contract, notice | Rule 1, for its acceptance. |
| 12.5 | B | contract | Rule 3. It is shown. |
| **13** | A | contract, and its notices go | Rule 3. |
| 13.5, **14** | B, A | contract, event; B's notice goes, and A's request ends | An event is never taken back, so it follows the save that makes its version count. A's reply comes after its event. |

## The signatures and messages

| what | made | checked | messages | why |
|---|---|---|---|---|
| The ask and the grant | | | 2 | Nothing is locked or shown to a hub before B agrees. |
| The lease's offer | | | 4 | Each party checks it against its limits. |
| Four channel versions | 8 | 8 | 8 | Rules 2 and 3. Opens on a busy channel share one. |
| The lease's first term | 5 | 20 | 8 | Each party must be able to show all five signatures to the ledger, so it checks the other four. |
| The contract's first version | 2 | 2 | 2 | Rule 6. |
| [Notices](notices.md) | 3 | | | If an end goes away now, its keepers end the other's option. |

At 9 µs a signature and 40 a check, that is 1.4 ms of the 4.4 that an open took with the cores full. The whole floor is about 1.9.

## Why it is timed at 17

A hub passes an offer on at once only within its neighbour's credit, which is the total of the leases that have come from it. Beyond that it waits until the neighbour has signed, so that
nobody can lock a hub's money for nothing. That adds a round trip at each of hubs 2 and 3. `LeaseWorkTest`'s first open, with no credit, takes 17. The timed network has a book of 50, so most of its
opens are probably like that one. We did not count them.

## The two saves that went

A party now holds its batch open if all that it has read is an ask, or an offer to it as the second end, and nothing waits for the save. The batch goes with the next input, or at the next
block. The grant already left before its save, so a crash costs what it did: the lease is declined, and A asks again. Nothing is held while saves are stalled.

| | before | after |
|---|---|---|
| B's saves | 9 | 7 |
| All saves; records | 33; 56 | 31; 55 |
| Processor time for an open at 300 a second, ms, in three periods each | 9.5, 10.0, 10.4 | 9.9, 10.0, 10.7 |

So it gains nothing that we could time on a node of a thousand parties, whose commits follow the pace and not the saves. It is kept for [a quiet node](quiet-nodes.md), where each save is a commit. The cost is that
B's owner may see a granted invitation up to a block later, if no offer follows it. The times are from one warm run on four busy cores, with no audit.

Deferring each record by itself lost. A lease, its contract and the limits that they count against must be saved together, which holding the whole batch gives for nothing.

## Not kept, or not built

| idea | would save | why not |
|---|---|---|
| [All writes before a first version go as deltas](alternatives/passing-until-signed.patch) | 3% of the bytes | Built. It took 9.9, 9.6 and 10.4 ms in the same run, which is no gain. |
| A's first save is held too | 1 save | A client that was told `PENDING` could not read its contract for up to a block. |
| A hub holds the save of an offer that waits for credit | Up to 2 saves | Built. Its owner did not see the lease until the next block, and a hub's node is seldom quiet. |
| A channel's saved version stands for the signature on a first term | 1 round trip, and A's save at 5 | A party that restarts cannot tell whether that version had counted. If the channel is claimed by then, the lease may arm while its record has no proxy to hand off from. It is the best step left, and needs a model first. |
| B signs the channel's version from an unsigned draft, while hub 3 saves | 1 round trip, but only with the last row | A channel would have drafts that could stand, in its record and in every rule for a close. |
| A's reply leaves before its event is saved | 1 round trip | After a crash and a claim, a client could have `DONE` and no event, which breaks a promise. |
| A drafts its lease before the grant | 1 round trip, 1 save | It would lock money, and show hubs a trade, that B's owner may never approve. |
| A hub checks the other signatures only when it needs them | Up to 12 checks | It would then lend on a term that it might not be able to show. |

With the first two of those that save a round trip, an open would take 13 with credit and 15 without.
