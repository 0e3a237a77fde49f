# Standbys

## The problem

When a hub's machine died, a person had an hour to restore it, or its neighbours handed off its whole book. The keepers already held all of its state.
A trial of 34 lines that followed the log and then started as usual took 6 to 12 s with 10,000 leases, and opens in flight took 11 to 24 s. The goal
is 5 s and 7 s with 390,000 leases, and 1 s for a planned move. Three of those 5 s go to telling a death from a pause, and a restart of that hub took
7.8 s. So a takeover could do nothing that grows with the book.

## What a start does, and where each part went

| step of a start | grows with | at a takeover |
|---|---|---|
| Checking the disk against its digest | the book | Done at the standby's boot, and kept up by each entry |
| Reading what the disk lacks | the absence | The last few entries |
| Reading every lease for the totals, Merkle trees and agenda | the book | Kept up by `Preload` |
| Reading the channels | the neighbours | Kept decoded, but still compared with the ledger's statuses |
| A snapshot from the ledger | the market | Made from the standby's own view |
| Publishing a new address | a block | Both addresses are listed |
| Peers' dials | the neighbours | Done before, since the standby listens |
| Peers' repeats | waits of 3, 6 and 12 blocks | Recent mail is sent again at once |

## Keeping the parties warm

Only the last of these was built, so the others have no figures.

- **Run the parties at the standby too.** They would need the same mail in the same order, and must never sign. That is a second replication protocol.
- **Save the totals and trees in the log.** Every open would write more, at every node, for the sake of a rare event.
- **Rebuild in the background every few seconds.** The result is stale when it is needed.
- **Keep an index up by differences.** For each record that an entry changes, take the old value out of the totals and put the new one in. The totals
  already had `add(record, sign)`.

A lease's share does not always follow from its own record. Its channel may hold its removal, or have closed. So the index takes only leases that the
ledger has not seen, and at the takeover each channel names the leases on which it has a bearing. Those go through the ordinary `restore`.

The agenda never cancels an entry, since a needless visit does nothing. That fails for a follower: every lease is once in mid-round, so a takeover
would visit them all. The index therefore keeps a set for each height, which the agenda takes in when that height comes.

One party in three restarts from such an index in the party simulator, under all of its checks. Its standby's disk is current, old or empty.

## Following only what is saved

A start may put unsaved entries on its disk, because it then adopts them. A follower cannot: if the next epoch drops them, only a full copy mends the
disk. So they wait in memory until a later seal says that they are saved. A keeper's own word on that is not used.

The follower asks for entries on the connections that carry its questions, and asks a second keeper after 300 ms. The blocking `Download` would have
stopped it for 5 s whenever the dead machine also had a keeper.

## The rule

[The manual](#the-details-in-070) has the rule. Four things were added to the first design.

- **Two seconds after a shared outage.** When the ledger or half of the keepers come back, the node has been silent for long, and whichever copy
  noticed first would win.
- **Fifteen seconds for a start.** One liar can hold a start up for about 10 s. With 3 s for that too, the copies would take turns.
- **A stop is a message, and not an entry.** A quorum must repeat it, so a liar gains nothing, and the log's format stays as it was.
- **The backoff is in memory.** The log shows every epoch, but cannot tell a takeover from a restart, so a rolling restart would have slowed the next
  real one. Both processes live through a duel, so each can count it.

A copy that is fenced begins again in the same process. Exiting was simpler, but would throw away its compiled code just before a move back.

`StandbySimulation` runs the shipped follower, writer and keepers. It counts epochs: none for a fault that the node can bear, and one for any other.
It passed its first 300 seeds at once, so only the mutations show that it can fail.

| mutation | check that fails | first seed |
|---|---|---|
| `standby-believes-half` | `NO_DUEL` | 10 |
| `standby-believes-old-news` | `NO_DUEL` | 0 |
| `standby-ends-an-outage` | `NO_DUEL` | 40 |
| `blind-standby` | `NO_DUEL` | 30 |
| `standby-begins-the-log` | `PROGRESS` | 0 |
| `resigns-to-itself` | `PROGRESS` | 10 |
| `nobody-yields` | `NO_DUEL` | 80 |
| `heard-is-well` | `PROGRESS` | 40 |
| `standby-applies-unsaved` | `SAVES_KEPT` | 0 |

## Sending again

Parties could have been woken to repeat what they had in flight. But a lease that waits is not in memory, and each machine, the credits and the pings
have waits of their own. Parties already bear duplicates, so a node instead keeps the frames that it sent to nodes with standbys, and sends those again.
It sends only from a second before it last heard that node, so that a planned move does not begin with seconds of old mail.

## Measurements

`scenarios/failover.toml`, cut down to 480 leases, 4 opens and 40 updates a second, with all 12 processes on three cores of a busy machine and no
cache for the JVM. One run.

| fault | `takeover_s` | of which the keepers | and loading | slowest open |
|---|---|---|---|---|
| kill | 4.14 | 0.15 | 0.35 | 4.3 s |
| pause | 4.24 | 0.16 | 0.57 | 4.7 s |
| switchover | 0.43 | 0.08 | 0.11 | 0.3 s |

No open failed. An earlier run had 30 opens and 500 updates a second, which those cores could not carry: opens took 3 s before any fault. Its takeovers
took 7.4, 13.2 and 1.1 s, and its opens never caught up. The second began while the other copy was still booting. No takeover came without a fault.

The whole of `scenarios/failover.toml`, with 390,000 leases on the hub, on 32 cores. One run, before the changes that follow. Its audit was clean.

| fault | `takeover_s` | of which the keepers | and loading | slowest open |
|---|---|---|---|---|
| kill | 4.17 | 0.06 | 0.84 | 4.8 s |
| pause | 4.37 | 0.06 | 0.96 | 4.8 s |
| switchover | 23.3 | 0.04 | 0.77 | 0.15 s, since the move came after the last open |

It missed two goals. The p99 of updates while the hub died was 57 ms for 50, and had been 49 ms before the fault. And the switchover was refused for
22 s, because the copy that had been paused took 59 s to be ready again, of which 8.5 s were for its index. The design had looked only at the takeover,
and not at how soon a standby comes back. These changes followed. **None has been timed at full size**, and the run's logs do not show where the
other 47 s went, so the log now gives each stage.

| change | gain alone |
|---|---|
| Sealing only each record's last value in a run of entries, on all cores | 204 to 172 µs an entry of 4 kB on two shared cores, for 277 to 341 µs of CPU |
| Fetching the next entries while these are applied | not measured |
| No second check of a disk that the process has just served from, and no wait for the API's port | That wait was about 3 s. |
| Building the index from the scan's values, with no second read | not measured |
| Resuming the standby's own stream of blocks, in place of a snapshot | not measured |

## Where a takeover's time goes

A hub with 40,000 leases and 30,000 traders in its market took 60 opens a second, with all 12 processes on four cores. It was paused once and moved three
times, under a profiler. There was one run before these changes and one after, with other work on the same build between them. The figures are CPU samples
over those four takeovers, in the methods that each change touches.

| change | before | after |
|---|---|---|
| The directory is not given the standby's snapshot a second time. | 95 | 49 |
| Channels are kept decoded. That costs the standby 37 samples. | 131 | 96 |
| The standby's agenda joins the heap one entry at a time, and not before the first signature. | 101 | 58 |

| | before | after |
|---|---|---|
| Loading, in ms | 1,145, 617, 551, 648 | 887, 705, 401, 480 |
| `takeover_s` of the three moves | 1.07, 1.05, 1.27 | 1.38, 0.76, 0.86 |
| From the end of the pause until that copy stands by | 6.4 s | 6.1 s |

The cores were full, so the times are noisy. What is left of loading is about six passes over the channels, none with over a quarter of it.

I had expected the catch-up to be slow, and it was not: 15 s of log took 3 s, a third of it for checking seals. So this run does not explain the 47 s at
full size, and the log now also gives the writes and bytes.

**Not fixed.** After each takeover the hub reads about every lease once, in the background, which took three times the CPU of the load. By reading, a lease's
last write is made while it waits for that save, so it is stored with a visit at once. A restart pays the same. The record would have to hold its far
visit too, and the standby would have to know that the near one is over.

## What a standby costs

It is a second process with the node's memory and disk, and reads the log once more from the keepers. It asks each keeper ten times a second, and an
idle node saves two to three empty entries a second for it. Each peer keeps a second connection. Its CPU has not been measured alone.

## The details in 0.7.0

Both machines boot as standbys. While a standby watches, the node saves an entry at least twice a second, even when it is loading or overloaded, but
only while it sees the ledger. A keeper calls the node *silent* after 3 s with no new epoch and no later save. A copy that is starting has 15 s.

A standby [fences](../docs/internals/architecture.md#the-keepers-log) the other copy when all of this holds:

- For the last 2 s it has seen the ledger, and has heard from a quorum of current keepers. So the end of an outage that both shared causes no takeover.
- It has read up to the heads of such a quorum.
- Each of them has said, within the last second, that the node is silent.

It need not wait if they say that the node has stopped in good order, or if it has just booted and signed the latest epoch itself. These times decide
only when to act. The keepers let one copy save, and no signature leaves unsaved, so a wrong guess costs a takeover and no money.

One lying keeper causes no takeover, since any quorum has an honest keeper that sees the saves. If both copies start at once, the lower epoch becomes the
standby. A standby with an old or empty disk is not ready until it has caught up. When links flap, each takeover from the third in ten minutes on doubles the
3 s, up to 80 s. A process counts those that it took part in.

Other nodes keep a connection to each copy. When one begins to serve it tells them, and they send again all mail from the last second before the old
copy fell silent.

`plan` gives each node of hubs a standby while it has a host for it: one of at least 4 GiB with no replica, hub or other standby, and at most one
node. It adds none on the fewest hosts that a network needs. With sites, standbys may share hosts. A node that gets a standby publishes both
addresses, for one fee for each of its parties.

A takeover goes through the parties' channels, and reads those leases that the ledger has seen or whose channel is closing. A standby is ready once it
has the finished requests of its history. A node with no party has no log for its tokens, so with a standby, changes to them get `NOT_READY`. If a
quorum of keepers lose their disks while both copies are stopped, neither copy can know that the other saved nothing later.
