# Hand-offs at a hashed slot

**Problem.** 40,000 leases can share a deadline, and the ledger takes 300 hand-offs a block at one to
a transaction. That is 134 blocks. A lease that misses its deadline can be handed off only from a
closed channel, and closing a channel ends every other lease in it.

**Options.** Both were run on `scenarios/small-pile-up.toml`, which has a tenth of the leases and a
tenth of the block, so it also needs 134 blocks out of 200. One run each.

| when a declined lease is handed off | in time | missed | hand-offs | channels closed | principal lost |
|---|---|---|---|---|---|
| one window before its deadline (`alternatives/no-staggering.patch`) | 871 | 3,129 | 5,000 | 286 | none |
| at a hashed slot in the first half of the time left | 4,000 | 0 | 4,000 | 0 | none |

Without staggering the 1,000 contracts that had nothing to do with the pile-up were handed off too,
because their channels closed. No contract was killed and the audit found no loss, as the design says:
a missed deadline closes only the cheap way out.

We then ran the side without staggering at full size, twice, with few updates beside it:

| `scenarios/pile-up.toml` | in time | missed | hand-offs | channels closed | principal lost |
|---|---|---|---|---|---|
| 2 s blocks, stopped 7 minutes after the deadline | 9,000 | 31,000 | 60,297 so far | 1,520 so far | not known |
| blocks of 200 ms, and 1,800 of them after the deadline | 8,468 | 31,532 | 119,317 | 36,436 | none |

The first audit gave up while the ledger was still full, and counted what was still in proxies as lost. The second ran
the same blocks ten times as fast, to the end. One missed pile-up closed 36,436 channels and handed off nearly all 120,000
contracts, in 481,000 transactions: nearly an hour of 2 s blocks. Missed deadlines were its only violations.

**Choice.** The hashed slot. At full size all 40,000 were in time, with 40,000 hand-offs, 40,020
transactions and no channel closed, so the fallback parties added nothing to the ledger.

**Worth knowing.** The first half of the time left is 100 blocks, and 134 are needed. The slots do not
have to fit: they only have to keep the ledger's queue full from the start, and the queue is served by
earliest deadline.

## Who steps in, and when

`W` is the window and `L` the lease length. The rules are in `LeaseExit` and `Margins`.

| if the party that is first in line does nothing | the other hubs hand off | the ends hand off |
|---|---|---|
| at a lease's slot | a third of the way from the slot to the deadline | half way |
| when a channel is claimed | after `W/3` | after `2W/3` |

While blocks are busy with hand-offs, the second row waits up to `W` longer. The first in line is then most likely still in the ledger's queue, and a second hand-off would leave both senders' transactions half empty.
A hub also waits up to `3W` for money that a cheat has parked in pots, if that channel has over 48 leases, before it hands off from its other hop.
A hub that has missed the deadline closes the channel that is in trouble, or else the one towards the nearer end. A neighbour that owes a payout for `max(3W, L/8)` has its channel claimed.
