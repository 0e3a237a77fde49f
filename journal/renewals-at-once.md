# A whole book falls due for renewal

**Problem.** Deadlines are spread by a hash, so renewals usually come at 17 a second. But a node that has been away for
hours finds many due together, and it began them all. That is the shape that [stopped the market at a month's end](month-end.md).

**How we knew.** We gave the drill a way to make every lease due in one block, and ran 600,000 beside 5,000 updates a second. Updates
stalled for up to 8.7 s. The hubs' collectors then used ten cores, since their heaps were full of repeated offers.

**Options.** One run each, minutes apart, on 32 cores of a slow host with builds beside them. Both audits were clean, and nothing went to the ledger.

| | renewed | updates: worst p99 of a 30 s phase | slowest | the hubs' full collections |
|---|---|---|---|---|
| All begin at once | 558,000 in about 160 s, when the run ended | 6.7 s | 8.7 s | 135 |
| **They share the pace of settlements (`RoundPace`)** | 596,000 in about 155 s, when the run ended; 80% in the first 95 s | 0.6 s | 0.7 s | 20 |
| At most 1,000 a block for each node | On paper: three times as long, and each block's share would still start together. | | | |

**What it costs.** The pace grows until rounds take over a block, so it fills the machine. The median update took 80 to 180 ms meanwhile,
where the unpaced run had 50 to 95 after its stall. The last fifth is slow, since a waiting lease has its turn every ten blocks.

On the full book (`scenarios/renewal-at-once.toml`) the pace held 3,800 to 4,800 a second with memory flat. We did not run that size unpaced.

**A renewal must not wait until it has failed.** It waits for at most a quarter of the time that it has to complete, less two windows. So a short term
does not wait at all. Our first rule had no such floor. By arithmetic, it would have taken 12 of the 59 spare blocks from the
pile-up, whose hubs decline. The wait counts from the node's start, or an outage of 90 minutes would have used it up.

**Left.** A node that is cut off for hours, and does not restart, begins the older renewals at once. Drafts that wait for an absent hub are
repeated once a window each, with no pace.
