# The journal

Each entry records one design decision or investigation: the problem, the options with their numbers, and what was chosen or went wrong.
An entry describes the code as it was then. [The manual](../README.md#documentation) describes it now, and [alternatives](alternatives) has the code of designs that lost.

## Start here

- [before-the-code](before-the-code.md): The decisions that came with the design, and the model that checked them.
- [what-the-tests-missed](what-the-tests-missed.md): Why a million schedules and the drills missed two dozen faults, and what looks there now.

## The party's protocol

- [facts-then-advance](facts-then-advance.md): A party stores facts, and one function for each kind of record acts on them.
- [machines](machines.md): Cutting the party into machines that share no state, with the same bytes as before.
- [one-sequencer](one-sequencer.md): Who numbers versions when both parties propose.
- [reserved-numbers](reserved-numbers.md): Whether to save a proposal first, or only reserve its number.
- [open-as-a-move](open-as-a-move.md): An open is a re-route from nothing.
- [torn-renewals](torn-renewals.md): The interest on a renewal that never came back.
- [write-offs](write-offs.md): Telling a party what a stale close really paid.
- [unanswered-signatures](unanswered-signatures.md): Ending the last signer's option.
- [accepted-price](accepted-price.md): A hub's price cannot rise past what was accepted.
- [cheap-harm](cheap-harm.md): Bounding harm that cost its maker nothing.
- [safe-defaults](safe-defaults.md): What others could take from a party that had set no limits.

## Hand-offs and exits

- [mandates](mandates.md): How hubs extend a lease while its ends are off.
- [edition-3](edition-3.md): The tail of an exit, and contracts that thaw.
- [lone-withdrawals](lone-withdrawals.md): Collecting from a neighbour that sleeps, without closing its channel.
- [fast-hand-offs](fast-hand-offs.md): Today's design, which funds a pot first and judges it later.
- [review-of-the-fast-exit](review-of-the-fast-exit.md): Five ways to keep an honest party waiting, and their cures.
- [hand-off-size](hand-off-size.md): The first choice of what a hand-off shows, since reversed.
- [bare-hand-offs](bare-hand-offs.md): A faster form that could lapse under load, and was dropped.
- [brief-hand-offs](brief-hand-offs.md): Leaving out the sender's signature, since replaced.
- [merged-signatures](merged-signatures.md): Merging a hand-off's signatures, since replaced.
- [hand-off-bond](hand-off-bond.md): What proves that a hand-off was stale.
- [staggering](staggering.md): Spreading hand-offs over hashed slots.
- [packed-hand-offs](packed-hand-offs.md): Why deadlines were missed on a ledger that had room.
- [funding-policy](funding-policy.md): Matching newcomers, reopening with a hub that is back, and marks for each neighbour.
- [silent-hubs](silent-hubs.md): Leaving a silent hub when nobody gives the word.
- [exit-costs](exit-costs.md): What nodes do for each lease of a dead hub.
- [verdict-before-channel](verdict-before-channel.md): Why a party gets a lease's verdict before it closes an unpaid channel.
- [claim-in-mid-step](claim-in-mid-step.md): A lost bond, and what else 200,000 seeds found in the rebuilt party.
- [exit-by-channel](exit-by-channel.md): Repaying with no write of a lease, and with fewer versions.
- [exit-as-backlog](exit-as-backlog.md): Repayments that give way to updates, with fewer versions and no lease written.
- [exit-without-pauses](exit-without-pauses.md): Packed hand-offs, a full first block, the nodes' collector, and what updates still wait for.
- [torn-opens-in-an-exit](torn-opens-in-an-exit.md): The opens that a hub's death tears, which set an exit's time and tripped the audit.
- [exit-tail](exit-tail.md): What an update waits for during an exit.
- [exit-work-at-the-ends](exit-work-at-the-ends.md): Two designs for the tail, of which one shortened the exit instead.

## The ledger

- [window-budget](window-budget.md): Booking room for answers in the block where a window ends.
- [fair-lanes](fair-lanes.md): Sharing a lane between senders, and bounding the queue.
- [answers-first](answers-first.md): Getting answers in under overload.
- [ledger-prices](ledger-prices.md): Paying by the item for what stays on the ledger.
- [editions](editions.md): Changing the rules by an entry in the log.
- [ledger-freshness](ledger-freshness.md): Knowing that a view of the ledger is fresh.
- [ledger-old-disks](ledger-old-disks.md): Starting a replica on an old or empty disk.
- [ratis-faults](ratis-faults.md): Ratis under slow disks and damaged files.
- [replica-digests](replica-digests.md): How replicas check each other.
- [changing-replicas](changing-replicas.md): Admitting and removing replicas while the ledger runs, and how members find out.
- [thirty-thousand-nodes](thirty-thousand-nodes.md): One connection a node, a directory in pages, and what an idle node costs.
- [ledger-archive](ledger-archive.md): Keeping all history as one stream, in which a gap and damage are the same thing.
- [ledger-memory](ledger-memory.md): Moving finished leases off the heap, into segments that the state lists by hash.
- [ledger-in-an-exit](ledger-in-an-exit.md): The bytes and CPU of a hand-off at the replicas, and a month's end in pots.
- [issuers](issuers.md): Showing each payment, gathering signatures on the ledger, and a silent issuer.
- [collateral-warnings](collateral-warnings.md): Warning a desk by the fixings, without reading its whole book.
- [ledger-proof](ledger-proof.md): What a block's hash covers, how replicas sign it, and what a node keeps as evidence.

## Keepers

- [history-segments](history-segments.md): Moving history out of the live records, so that starts do not grow with age.
- [keeper-quorum](keeper-quorum.md): Three keepers of four, why no save is lost, and what the fourth costs.
- [sites](sites.md): Placing a network over three sites, and moving lost keepers with one command.
- [standbys](standbys.md): A second copy of a node that stays warm, and when it takes over.
- [keeper-protocol](keeper-protocol.md): The keeper's log, disk, heap and watchtower in detail, with its benchmarks.
- [keeper-log](keeper-log.md): A log with one writer, on two keepers of three.
- [keeper-pledges](keeper-pledges.md): Restarting a keeper without taking its node's word.
- [idle-pledges](idle-pledges.md): Restarting a keeper while its node and one peer are down.
- [sealed-records](sealed-records.md): Sealing a node's records against its keepers.
- [keeper-disk](keeper-disk.md): An append log with RocksDB behind it.
- [keeper-merges](keeper-merges.md): What a keeper spends on merges and wake-ups.
- [keeper-writes](keeper-writes.md): Where the disk's bytes go, and merging only for a reason.
- [keeper-heap](keeper-heap.md): What filled a keeper's heap.
- [watchtower-reads](watchtower-reads.md): Making the watchtower's work grow with disputes and not with writes.
- [further-answers](further-answers.md): Keeping repeated answers from delaying first ones.

## Trading and books

- [asks-on-a-state](asks-on-a-state.md): Tying an ask to the state that its maker saw.
- [trust-limits](trust-limits.md): One limit on all that trust approves.
- [trading-limits](trading-limits.md): What a stolen trading token can cost.
- [late-and-wrong-fixings](late-and-wrong-fixings.md): What a forward does when its publisher is late or wrong.
- [forward-unwind](forward-unwind.md): How an unwind pays out.
- [blotter-matching](blotter-matching.md): Matching blotters with the messages that already exist.
- [books-by-trade](books-by-trade.md): Making a statement that can be booked to trades.
- [archive](archive.md): Keeping old events without filling the keepers.
- [strips](strips.md): Making a quarter or a year all or nothing.
- [rates-that-were-shown](rates-that-were-shown.md): Holding an open to the rate that its owner saw.

## The API and command line

- [api-json](api-json.md): Serving JSON from the same schema.
- [api-command-stream](api-command-stream.md): Taking commands in volume.
- [api-listings](api-listings.md): Listing a large book without indexes.
- [api-shares](api-shares.md): Giving each token a share of the node.
- [request-ids](request-ids.md): Remembering marks, so that a repeat never acts twice.
- [command-start](command-start.md): How long a command takes to start.

## Running a network

- [keeper-admission](keeper-admission.md): Joining with no command from keepers' owners, and what a backup holds.
- [readiness](readiness.md): One list of problems behind `status`, `/ready` and the alerts.
- [upgrading](upgrading.md): Upgrading a running network, up to 0.6.0.
- [one-stop-upgrade](one-stop-upgrade.md): An upgrade that stops everything, the fourth keeper, and a change of identity with no state.
- [recover](recover.md): One command in place of the marker files.
- [damaged-files](damaged-files.md): Mending damage by a restart with an empty disk.
- [dialling](dialling.md): A dial races a name's addresses and the last one that worked, so it needs no name service.
- [relays](relays.md): Members behind NAT are called through old hubs, by the usual TLS inside a tunnel.
- [vitals](vitals.md): A slow request is looked at while it waits, and pings name whom it waits for.
- [keeper-restarts](keeper-restarts.md): A restarted keeper was slow because it checked its records in unoptimised code.
- [peer-budget](peer-budget.md): Which connection is closed when a bound is reached.
- [child-processes](child-processes.md): Leaving no process running after a demo or drill.

## A node's speed

- [node-store](node-store.md): The node's own disk.
- [node-threads](node-threads.md): The first design of a node's threads, since replaced.
- [crew](crew.md): A pool of threads in place of one for each shard.
- [engine](engine.md): One engine, one group commit and one queue, and which pacers stayed.
- [commit-costs](commit-costs.md): The roofline of a save, and why neither the pace nor the transport is the lever.
- [commit-pace](commit-pace.md): The waits that doubled an update's median, and what an overload costs on eight cores.
- [credits](credits.md): Credits between peers, in place of three pacers.
- [collectors](collectors.md): Choosing a garbage collector.
- [batched-signatures](batched-signatures.md): Plain or Merkle-batched signatures.
- [install-cost](install-cost.md): What an install costs on a full channel.
- [lease-costs](lease-costs.md): What an open, a re-route and a close cost.
- [lease-rounds](lease-rounds.md): Fewer writes in a lease's rounds, and one signature for many renewals.
- [party-costs](party-costs.md): What a mark and an open cost in the party alone, which was mostly misses of the cache.
- [joint-versions](joint-versions.md): A mark in three round trips for four, when keepers are far.
- [steps-by-interface](steps-by-interface.md): Payments, unwinds, top-ups and marks through each interface, and finding a contract by its reference.
- [opens-under-load](opens-under-load.md): What bounds a hub and the book, both directions in one channel version, and an open in 14 round trips.
- [saves-in-a-row](saves-in-a-row.md): An open in 15 round trips for 24, by signatures that need no save and mail that waits for none.
- [update-costs](update-costs.md): An update against its roofline, and writing a contract's terms only once.
- [update-latency](update-latency.md): Trading wake-ups for latency.
- [short-waits](short-waits.md): What shorter waits cost in CPU.
- [disk-stalls](disk-stalls.md): Tracing the slowest updates to the disk.
- [bursts](bursts.md): The bursts behind four missed goals.
- [overload](overload.md): Where a backlog should wait.
- [slow-hubs](slow-hubs.md): Pacing opens through a slow hub.
- [month-end](month-end.md): Settling 600,000 contracts that mature together.
- [renewals-at-once](renewals-at-once.md): Renewing a whole book that falls due together.
- [one-core](one-core.md): The slowest updates on machines with one core.
- [cold-processes](cold-processes.md): Restarts on one core, the ahead-of-time cache, and what the compilers cost.

## Measurements

- [cost-of-the-new-quorum](cost-of-the-new-quorum.md): Four keepers, sealed signatures and the archive, timed against 0.6.0.
- [speed-of-0.7.0](speed-of-0.7.0.md): The changes for speed, timed in groups at full size.
- [cost-of-0.6.0](cost-of-0.6.0.md): What the fixes of that release cost, measured three times as they grew.
- [baseline](baseline.md): The build that later ones are timed against.
- [full-size-runs](full-size-runs.md): Runs of the full market on one machine, with their builds.
- [many-machines](many-machines.md): What broke at each size of network.
- [keeper-placement](keeper-placement.md): Why busy traders' machines get no keeper, and why the market does not fit on 50.
- [a-thousand-machines](a-thousand-machines.md): What grows with the network, in the ledger, the placement and the drill.
- [resting-connections](resting-connections.md): Quiet connections send no keep-alives, and a dead peer is still noticed.
- [three-hundred-machines](three-hundred-machines.md): The whole market's faults on 300 machines, and its exit on 100.
- [takeover-and-exit-on-a-hundred](takeover-and-exit-on-a-hundred.md): A takeover, a power cut and an exit of the full market on 100 small machines.
- [the-run-on-a-thousand](the-run-on-a-thousand.md): What the run on 1,000 machines showed, how its report was lost, and what would break at ten times the market.
- [figures-of-0.4.0](figures-of-0.4.0.md): The performance pages of the last release.
- [many-machines-runs](many-machines-runs.md): Earlier and repeated runs on many machines.

## Testing and reviews

- [quick-suite](quick-suite.md): Where the suite spent its 24 minutes, and how its tests now run side by side.
- [simulator](simulator.md): Simulating the real state machines against cheats.
- [known-failures](known-failures.md): Faults of other systems, with the test for each, and what is fuzzed.
- [promise-check](promise-check.md): The promise check, and what it found.
- [audit-model](audit-model.md): How the drill's audit knows what is owed.
- [auditing-unjudged-pots](auditing-unjudged-pots.md): Auditing an exit whose pots are not judged yet.
- [drill-load](drill-load.md): How the drill offers load.
- [drill-proxy](drill-proxy.md): How the drill cuts and delays traffic.
- [rig](rig.md): One way for the drill and the check to start and break a network.
- [review](review.md): Models' reviews of each release's code, also against the libraries that it uses.
- [review-of-deals](review-of-deals.md): A model's review of promises 8 to 10.
- [review-of-storage](review-of-storage.md): A model's review of the ledger's log, the keepers and the transport.
- [review-of-tests](review-of-tests.md): A model's review of the tests of 0.6.0's fixes, with each fix undone.

## Bugs

The pages on bugs have [a folder of their own](bugs/README.md).
