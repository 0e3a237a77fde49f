# ends-3: money that arrived while a node was off was booked at its next start

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Two transfers and a payout of 7 January became two rows of 8 January, so the two ends booked one gain on different days.

**Cause.** A start takes a snapshot. Its statuses have sums, and not the blocks in which money moved. A pot's gain was also booked only by a party
with a fresh view, so a paused node dated it late although it got every block.

**Fix.** Replicas keep each account's latest postings (`Postings`), which are its balance, channels and payouts in each block. They are notes in a
snapshot, outside the compared state, so I was wrong at first to think that this needs an edition. With every snapshot, a node asks for the postings
after each party's last event, and the party books them in order (`MissedBlocks`). Only the events' dates go back, and the party decides nothing by an
old block. An end also books a block's payouts before it takes the next.

**Tests.** Four cases in `ReportsTest`, and `PostingsTest`, `PostingsAtReplicasTest` and `MissedBlocksOnNetworkTest`. In every schedule, the simulator
now checks that a party's events add up to its ledger balance at the end of each block. The cases in `ReportsTest` and
`MissedBlocksOnNetworkTest` failed with the fix undone.

**Cost.** A replica uses up to a sixteenth of its heap for postings, and its snapshots grow by as much. A start takes one more request to the ledger.

**A paused hub** at first still booked a closed channel's interest late: in block 102 of a simulated run, where it was paid in block 19. A hub that has
had no turn with a fresh view since a block now books that block's payouts before the next, as an end does. That work comes before its hand-offs when
it goes on. The test is `ReportsTest.aPausedHubBooksAClosedChannelsInterestInTheBlockThatPaidIt`.

**A busy hub** left a block's payouts to its turns, and one that was killed never asked for the block of its last event again. Every party now books a
block's payouts before it takes the next, and a start asks for that block too. The test is `BusyHubDatesTest`. This work can delay a hub's hand-offs.

**A stale close** was booked when the party had watched the empty channel for two windows, which every start began again. Now the channel's record
notes the block of its last status, and `ClosedChannels` dates the write-off two windows after that, also among missed blocks. Postings have the verdicts
of leases in closed channels, which date the ends of their proxies. Nothing is dated before an earlier event, so no row changes. If the ledger pays a
proxy while the node is off, that block books it, where a running node might have written it off first. The test is
`StaleCloseTest.aStaleCloseIsBookedInBlocksThatTheLedgerDecides`.

**What 0.6.0 left open.** Postings that a replica had no room for, or from before 0.6.0, were merged into the next block that was known.

No fix with bounded storage can date them. An account can be paid in every block of an absence of any length, and each set of such blocks needs a
different answer, so what must be kept grows without end. Nobody else has the dates:

| source | why it does not help |
|---|---|
| The ledger's state | Two histories that differ only in the block of a transfer leave the same state. |
| The replicas' log | A snapshot replaces it. |
| Another replica | It drops postings by the same rule, so it has more only if its heap is larger or it was upgraded sooner. |
| The node's keepers | They would need a bound too, and may be off with the node. |
| The payer | It can be anyone, and need not answer or tell the truth. |

More room, in the heap or on disk, only moves the limit. An archive of every block would remove it for blocks from then on. It was not built then, because it
grows for good, and whoever pays the fees could fill its disk.

Such a row no longer claims its block as exact. A replica now says where its postings have a gap, and the events that may sum up earlier blocks have
`or_earlier`. After a gap, the wait for a write-off starts again. The test is `ReportsTest.onlyMoneyWhoseBlockIsNotKnownSaysThatItMayBeEarlier`.

**The fix in 0.7.0** is [that archive](../ledger-archive.md). `LongAbsenceTest` makes more postings than small replicas had room for, kills them, and
demands every one. It failed without the archive. It replaces a simulated case that erased the only copy of the dates, which nothing could have passed.
Money that is older than the archive and 0.6.0's postings still says `or_earlier`.

A model that tested the fallbacks found three faults before the release. A node took an archive that was too busy to reply for a ledger out of reach,
and so followed no block for as long as that lasted, while windows ran. It now probes the ledger, and counts that time against its 20 s. One party's
missing posting also cost all later parties their dates, and on a small heap so did the bytes of other parties in the same page. The tests are
`MissedPostingsTest` and `PostingPagesTest`.

**A row of nothing** said `or_earlier` although the archive was whole. Fault runs showed 18 such rows, each a `PROXY_PAID` of $0.00 for a lease that was
handed off. A party that a proxy pays nothing ends it without waiting for the ledger to pay it, so no payout dates the row. After a start it did that in
the snapshot's block, where every row of that kind was in doubt. `Journal` now leaves the mark off a `PROXY_PAID` that has no amount, interest, gain or
reserve and is no write-off. The amount alone would not do, since a lost stake and a write-off have an amount of 0 too. Nor would doubting only after a
gap, since the row is still booked at the start. So a lost stake or spent interest that is booked in this way still says `or_earlier`, even with a whole
archive. The tests are `ReportsTest.aProxyThatBooksNothingAtAStartDoesNotSayThatItMayBeEarlier`, which failed without the fix, and
`JournalTest.aProxyOfNoCertainBlockSaysSoUnlessItBooksNothing`, which failed with a rule that looked only at the amount.
