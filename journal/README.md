# The journal

Each entry records one design decision or investigation: the problem, the options with their numbers, and what was chosen or went wrong.
Language models did this work and wrote these pages, so "we", "I" and every review in them are theirs.
An entry describes the code as it was then. [The manual](../README.md#documentation) describes it now, and [alternatives](alternatives) has the code of designs that lost.

Each decision is marked as *current* if the product still follows it, though its figures and class names may have aged, or else as *replaced*. A *record*
is a measurement, investigation or review, which decides no design.

## Start here

- [before-the-code](before-the-code.md): The decisions that came with the design, and the model that checked them. **Current.**
- [what-the-tests-missed](what-the-tests-missed.md): Why a million schedules and the drills missed two dozen faults, and what looks there now. **Record.**
- [modules](modules.md): Splitting the modules by their jobs. **Current.**

## The party's protocol

- [facts-then-advance](facts-then-advance.md): A party stores facts, and one function for each kind of record acts on them. **Current.**
- [machines](machines.md): Cutting the party into machines that share no state, with the same bytes as before. **Current.**
- [one-sequencer](one-sequencer.md): Who numbers versions when both parties propose. **Current.**
- [reserved-numbers](reserved-numbers.md): Whether to save a proposal first, or only reserve its number. **Current.**
- [open-as-a-move](open-as-a-move.md): An open is a re-route from nothing. **Current.**
- [stopped-interest](stopped-interest.md): A notice stops the interest even if it hands nothing off. **Current.**
- [python-client](python-client.md): A Python client. **Current.**
- [promises-of-0.9.0](promises-of-0.9.0.md): The promises of 0.9.0, checked from outside. **Current.**
- [a-hundred-machines-for-0.9.0](a-hundred-machines-for-0.9.0.md): The full market on 115 machines, for 0.9.0. **Current.**
- [where-the-time-goes](where-the-time-goes.md): Each phase of the full market on 115 machines, beside its limit, and why the last machines were last. **Partly replaced** by [exit-on-small-machines](exit-on-small-machines.md).
- [cost-of-0.10.0](cost-of-0.10.0.md): The short exit timed against 0.9.0. **Record.**
- [cost-of-0.9.0](cost-of-0.9.0.md): The short exit timed against 0.8.0, and one run of the full market. **Record.**
- [closing-checks-of-0.9.0](closing-checks-of-0.9.0.md): Known bugs' scripts, 200,000 new seeds and the mutations. **Record.**
- [late-peers](late-peers.md): Sending less to a peer that is behind with its mail. **Current.**
- [late-repayments](late-repayments.md): Late repayments get most of a node's time, and old requests come back later. **Partly replaced** by [lanes-in-an-exit](lanes-in-an-exit.md).
- [full-size-runs-of-0.10.0](full-size-runs-of-0.10.0.md): The large scenarios and the exit on 115 machines, on the release's code. **Record.**
- [large-scenarios-for-0.9.0](large-scenarios-for-0.9.0.md): The largest scenarios, each on eight cores. **Record.**
- [compilers-on-one-core](compilers-on-one-core.md): Compilers on one core. **Current.**
- [torn-renewals](torn-renewals.md): The interest on a renewal that never came back. **Current.**
- [write-offs](write-offs.md): Telling a party what a stale close really paid. **Current.**
- [unanswered-signatures](unanswered-signatures.md): Ending the last signer's option. **Partly replaced** by [edition-3](edition-3.md), in which a frozen contract thaws.
- [accepted-price](accepted-price.md): A hub's price cannot rise past what was accepted. **Partly replaced** by [rates-that-were-shown](rates-that-were-shown.md), which holds an open to its quote.
- [cheap-harm](cheap-harm.md): Bounding harm that cost its maker nothing. **Current**, though the fees that a neighbour has cost are now saved.
- [safe-defaults](safe-defaults.md): What others could take from a party that had set no limits. **Partly replaced** by [credits](credits.md) and [funding-policy](funding-policy.md).

## Hand-offs and exits

- [mandates](mandates.md): How hubs extend a lease while its ends are off. **Current.**
- [edition-3](edition-3.md): The tail of an exit, and contracts that thaw. **Current.**
- [lone-withdrawals](lone-withdrawals.md): Collecting from a neighbour that sleeps, without closing its channel. **Current.**
- [fast-hand-offs](fast-hand-offs.md): The design that funds a pot first and judges it later. **Current.**
- [review-of-the-fast-exit](review-of-the-fast-exit.md): Five ways to keep an honest party waiting, and their cures. **Record.**
- [hand-off-size](hand-off-size.md): The first choice of what a hand-off shows. **Replaced** by [fast-hand-offs](fast-hand-offs.md).
- [bare-hand-offs](bare-hand-offs.md): A faster form that could lapse under load, and was dropped. **Replaced** by [fast-hand-offs](fast-hand-offs.md).
- [brief-hand-offs](brief-hand-offs.md): Leaving out the sender's signature. **Replaced** by [fast-hand-offs](fast-hand-offs.md).
- [merged-signatures](merged-signatures.md): Merging a hand-off's signatures. **Replaced** by [fast-hand-offs](fast-hand-offs.md).
- [hand-off-bond](hand-off-bond.md): What proves that a hand-off was stale. **Current.**
- [staggering](staggering.md): Spreading hand-offs over hashed slots. **Current**, though a hub now [withdraws alone](lone-withdrawals.md) from a neighbour that is away.
- [packed-hand-offs](packed-hand-offs.md): Why deadlines were missed on a ledger that had room. **Current.**
- [funding-policy](funding-policy.md): Matching newcomers, reopening with a hub that is back, and marks for each neighbour. **Current.**
- [silent-hubs](silent-hubs.md): Leaving a silent hub when nobody gives the word. **Current.**
- [exit-costs](exit-costs.md): What nodes do for each lease of a dead hub. **Partly replaced** by [exit-by-channel](exit-by-channel.md).
- [verdict-before-channel](verdict-before-channel.md): Why a party gets a lease's verdict before it closes an unpaid channel. **Partly replaced** by [lone-withdrawals](lone-withdrawals.md), for a neighbour that is away.
- [claim-in-mid-step](claim-in-mid-step.md): A lost bond, and what else 200,000 seeds found in the rebuilt party. **Current.**
- [exit-by-channel](exit-by-channel.md): Repaying with no write of a lease, and with fewer versions. **Partly replaced** by [exit-as-backlog](exit-as-backlog.md).
- [exit-as-backlog](exit-as-backlog.md): Repayments that give way to updates, with fewer versions and no lease written. **Current.**
- [exit-without-pauses](exit-without-pauses.md): Packed hand-offs, a full first block, the nodes' collector, and what updates still wait for. **Current.**
- [cheaper-repayments](cheaper-repayments.md): Which removals wait, a lease that is decoded once, and young leases that wait for their claim. **Current.**
- [bundles](bundles.md): Handing off 256 leases in one item, timed against fast hand-offs, and why it is not shipped. **Current.**
- [torn-opens-in-an-exit](torn-opens-in-an-exit.md): The opens that a hub's death tears, which set an exit's time and tripped the audit. **Partly replaced** by [edition-3](edition-3.md), which refunds them in one window.
- [exit-on-small-machines](exit-on-small-machines.md): The cliff on real machines, hubs on the larger ones against keepers that give way, and where an exit's time goes now. **Current.**
- [no-wait-makes-work](no-wait-makes-work.md): Nothing is repeated for a delay that is being served, and a few pots wait for the rest of their channel's. **Current.**
- [mail-for-a-full-core](mail-for-a-full-core.md): A single core that is behind commits seldom, and has its mail gathered. **Current.**
- [lanes-in-an-exit](lanes-in-an-exit.md): When late repayments get four fifths, what updates wait for in an exit, and a slower polling that gained nothing. **Current.**
- [exit-tail](exit-tail.md): What an update waits for during an exit. **Record.**
- [exit-work-at-the-ends](exit-work-at-the-ends.md): Two designs for the tail, of which one shortened the exit instead. **Replaced** by [exit-as-backlog](exit-as-backlog.md).

## The ledger

- [window-budget](window-budget.md): Booking room for answers in the block where a window ends. **Partly replaced** by [fast-hand-offs](fast-hand-offs.md), since no hand-off now books a later end.
- [fair-lanes](fair-lanes.md): Sharing a lane between senders, and bounding the queue. **Current.**
- [answers-first](answers-first.md): Getting answers in under overload. **Current.**
- [ledger-prices](ledger-prices.md): Paying by the item for what stays on the ledger. **Current.**
- [editions](editions.md): Changing the rules by an entry in the log. **Current.**
- [ledger-freshness](ledger-freshness.md): Knowing that a view of the ledger is fresh. **Current.**
- [ledger-old-disks](ledger-old-disks.md): Starting a replica on an old or empty disk. **Current.**
- [ratis-faults](ratis-faults.md): Ratis under slow disks and damaged files. **Current.**
- [replica-digests](replica-digests.md): How replicas check each other. **Current.**
- [changing-replicas](changing-replicas.md): Admitting and removing replicas while the ledger runs, and how members find out. **Current.**
- [thirty-thousand-nodes](thirty-thousand-nodes.md): One connection a node, a directory in pages, and what an idle node costs. **Current.**
- [window-feed](window-feed.md): Keepers, and nodes that are behind, follow only windows. **Current.**
- [unaided-defence](unaided-defence.md): A drill pauses the cheats and their keepers, so that only the victim answers. **Current.**
- [ledger-archive](ledger-archive.md): Keeping all history as one stream, in which a gap and damage are the same thing. **Current.**
- [ledger-memory](ledger-memory.md): Moving finished leases off the heap, into segments that the state lists by hash. **Current.**
- [ledger-in-an-exit](ledger-in-an-exit.md): The bytes and CPU of a hand-off at the replicas, and a month's end in pots. **Current.**
- [issuers](issuers.md): Showing each payment, gathering signatures on the ledger, and a silent issuer. **Current.**
- [collateral-warnings](collateral-warnings.md): Warning a desk by the fixings, without reading its whole book. **Current.**
- [ledger-proof](ledger-proof.md): What a block's hash covers, how replicas sign it, and what a node keeps as evidence. **Current.**

## Keepers

- [history-segments](history-segments.md): Moving history out of the live records, so that starts do not grow with age. **Current.**
- [keeper-quorum](keeper-quorum.md): Three keepers of four, why no save is lost, and what the fourth costs. **Current.**
- [sites](sites.md): Placing a network over three sites, and moving lost keepers with one command. **Current.**
- [who-may-sign](who-may-sign.md): When a copy may sign an epoch, and so stop any other. **Current.**
- [standbys](standbys.md): A second copy of a node that stays warm, and when it takes over. **Current.**
- [keeper-protocol](keeper-protocol.md): The keeper's log, disk, heap and watchtower in detail, with its benchmarks. **Partly replaced** by [keeper-quorum](keeper-quorum.md).
- [keeper-log](keeper-log.md): A log with one writer, on two keepers of three. **Replaced** by [keeper-quorum](keeper-quorum.md).
- [keeper-pledges](keeper-pledges.md): Restarting a keeper without taking its node's word. **Replaced** by [keeper-quorum](keeper-quorum.md).
- [idle-pledges](idle-pledges.md): Restarting a keeper while its node and one peer are down. **Replaced** by [keeper-quorum](keeper-quorum.md).
- [sealed-records](sealed-records.md): Sealing a node's records against its keepers. **Partly replaced** by [keeper-quorum](keeper-quorum.md).
- [keeper-disk](keeper-disk.md): An append log with RocksDB behind it. **Partly replaced** by [keeper-merges](keeper-merges.md) and [keeper-writes](keeper-writes.md), in how it merges.
- [keeper-merges](keeper-merges.md): What a keeper spends on merges and wake-ups. **Partly replaced** by [keeper-writes](keeper-writes.md).
- [keeper-writes](keeper-writes.md): Where the disk's bytes go, and merging only for a reason. **Current.**
- [keeper-heap](keeper-heap.md): What filled a keeper's heap. **Current.**
- [watchtower-reads](watchtower-reads.md): Making the watchtower's work grow with disputes and not with writes. **Current.**
- [further-answers](further-answers.md): Keeping repeated answers from delaying first ones. **Current.**

## Trading and books

- [asks-on-a-state](asks-on-a-state.md): Tying an ask to the state that its maker saw. **Current**, though a request that names no version now counts as made on the contract as it opened.
- [trust-limits](trust-limits.md): One limit on all that trust approves. **Current**, though interest now counts too.
- [trading-limits](trading-limits.md): What a stolen trading token can cost. **Partly replaced**: the party now weighs each deal, and saves the count at its keepers.
- [late-and-wrong-fixings](late-and-wrong-fixings.md): What a forward does when its publisher is late or wrong. **Current.**
- [forward-unwind](forward-unwind.md): How an unwind pays out. **Current.**
- [blotter-matching](blotter-matching.md): Matching blotters with the messages that already exist. **Current.**
- [books-by-trade](books-by-trade.md): Making a statement that can be booked to trades. **Current**, though commands now take a reference too.
- [archive](archive.md): Keeping old events without filling the keepers. **Replaced** by [history-segments](history-segments.md).
- [forward-curves](forward-curves.md): Valuing each month at a published curve, and giving the result of any day. **Current.**
- [portfolios](portfolios.md): Netting forwards under one lease, with margin and moves that pay. **Current.**
- [portfolio-reports](portfolio-reports.md): What each month of a portfolio has gained, and what refuses one. **Current.**
- [portfolios-in-the-drill](portfolios-in-the-drill.md): Auditing margin steps that nobody asked for, and close-outs on a small machine. **Current.**
- [large-books](large-books.md): A blotter of 100,000 rows, and 100,000 trades in portfolios. **Current.**
- [strips](strips.md): Making a quarter or a year all or nothing. **Current.**
- [rates-that-were-shown](rates-that-were-shown.md): Holding an open to the rate that its owner saw. **Partly replaced** by [a-price-for-every-open](a-price-for-every-open.md).
- [a-price-for-every-open](a-price-for-every-open.md): An open that names no price, and a blotter's row, are held to that of a quote. **Current.**

## The API and command line

- [api-json](api-json.md): Serving JSON from the same schema. **Current.**
- [api-command-stream](api-command-stream.md): Taking commands in volume. **Current.**
- [api-listings](api-listings.md): Listing a large book without indexes. **Current.**
- [api-shares](api-shares.md): Giving each token a share of the node. **Current.**
- [request-ids](request-ids.md): Remembering marks, so that a repeat never acts twice. **Current.**
- [command-start](command-start.md): How long a command takes to start. **Current.**

## Running a network

- [keeper-admission](keeper-admission.md): Joining with no command from keepers' owners, and what a backup holds. **Current.**
- [custody](custody.md): Keeping keys and money from any one person. **Current.**
- [readiness](readiness.md): One list of problems behind `status`, `/ready` and the alerts. **Current.**
- [upgrading](upgrading.md): Upgrading a running network, up to 0.6.0. **Replaced** by [one-stop-upgrade](one-stop-upgrade.md).
- [one-stop-upgrade](one-stop-upgrade.md): An upgrade that stops everything, the fourth keeper, and a change of identity with no state. **Current.**
- [recover](recover.md): One command in place of the marker files. **Current.**
- [damaged-files](damaged-files.md): Mending damage by a restart with an empty disk. **Current.**
- [dialling](dialling.md): A dial races a name's addresses and the last one that worked, so it needs no name service. **Current.**
- [relays](relays.md): Members behind NAT are called through old hubs, by the usual TLS inside a tunnel. **Current.**
- [vitals](vitals.md): A slow request is looked at while it waits, and pings name whom it waits for. **Current.**
- [keeper-restarts](keeper-restarts.md): Why keepers and nodes were slow to restart, and how a start shows without a digest that it has lost nothing. **Current.**
- [peer-budget](peer-budget.md): Which connection is closed when a bound is reached. **Partly replaced** by [thirty-thousand-nodes](thirty-thousand-nodes.md), at replicas.
- [child-processes](child-processes.md): Leaving no process running after a demo or drill. **Current.**

## Rules that ended a kind of bug

- [checked-where-used](checked-where-used.md): Why a node flushes and checks at every opening, how a delta names its base, and which spoilt nodes can be recovered. **Current.**
- [permissions-in-memory](permissions-in-memory.md): Who may begin with no records, and how long a yes to `recover` lasts. **Current.**
- [recoveries-on-the-ledger](recoveries-on-the-ledger.md): Why keepers that were given up cannot bring back old records. **Current.**
- [chosen-ids](chosen-ids.md): Why no count goes by a key that a client chooses. **Current.**
- [one-entry-a-request](one-entry-a-request.md): How repeats join, and which refusals are final. **Current.**
- [left-out-months](left-out-months.md): What the publisher's node does about months that a curve leaves out. **Current.**
- [portfolio-2](portfolio-2.md): Calls that can always be met, and close-outs at fresh prices. **Current.**
- [stated-roles](stated-roles.md): Each copy states its role, and tools compare those facts. **Current.**
- [days-and-doubts](days-and-doubts.md): Which day a figure belongs to, and when it is in doubt. **Current.**
- [the-way-back](the-way-back.md): Testing an upgrade against the real last release, in both directions. **Current.**
- [file-cells](file-cells.md): A cell that the reader does not understand stops its row, and what is ignored is listed. **Current.**
- [file-doubts](file-doubts.md): Text in a file can raise a doubt, and only the user can lift one. **Partly replaced** by [file-cells](file-cells.md).
- [file-layouts](file-layouts.md): Judging a cell by what it is, and letting the user settle an unknown word once. **Partly replaced** by [file-cells](file-cells.md).
- [holding-an-upgrade](holding-an-upgrade.md): Holding the ledger after an upgrade. **Replaced** by [rolling-upgrades](rolling-upgrades.md).
- [rolling-upgrades](rolling-upgrades.md): One machine at a time, with the edition as the only switch and a frozen watch. **Current.**
- [lock-gate](lock-gate.md): One target for each channel, and one gate for what is locked. **Current.**
- [notices](notices.md): Keepers go to the ledger for an end that is off. **Current.**
- [old-papers](old-papers.md): Old papers in the simulator. **Current.**
- [one-market](one-market.md): One market for trust, tokens and people. **Current.**
- [proving-replicas](proving-replicas.md): Proving a replica that cannot be dialled. **Replaced** by [counting it as down](bugs/limit-2.md#removing-the-feature).
- [strict-checks](strict-checks.md): Checks that can fail. **Current.**
- [suspects](suspects.md): What became of the suspects of 0.7.0. **Current.**
- [todays-keepers](todays-keepers.md): Who knows a node's keepers today. **Current.**
- [what-a-note-proves](what-a-note-proves.md): What a note on one disk proves. **Partly replaced** by [permissions-in-memory](permissions-in-memory.md).

## A node's speed

- [node-store](node-store.md): The node's own disk. **Current.**
- [node-threads](node-threads.md): The first design of a node's threads. **Replaced** by [crew](crew.md).
- [crew](crew.md): A pool of threads in place of one for each shard. **Partly replaced** by [engine](engine.md).
- [engine](engine.md): One engine, one group commit and one queue, and which pacers stayed. **Partly replaced** by [commit-pace](commit-pace.md), in when it commits.
- [commit-costs](commit-costs.md): The roofline of a save, and why neither the pace nor the transport is the lever. **Record.**
- [commit-pace](commit-pace.md): The waits that doubled an update's median, and what an overload costs on eight cores. **Current.**
- [credits](credits.md): Credits between peers, in place of three pacers. **Current.**
- [collectors](collectors.md): Choosing a garbage collector. **Partly replaced** by [exit-without-pauses](exit-without-pauses.md), in its sizes.
- [batched-signatures](batched-signatures.md): Plain or Merkle-batched signatures. **Current.**
- [install-cost](install-cost.md): What an install costs on a full channel. **Record.**
- [lease-costs](lease-costs.md): What an open, a re-route and a close cost. **Partly replaced** by [lease-rounds](lease-rounds.md).
- [lease-rounds](lease-rounds.md): Fewer writes in a lease's rounds, and one signature for many renewals. **Current.**
- [party-costs](party-costs.md): What a mark and an open cost in the party alone, which was mostly misses of the cache. **Current.**
- [joint-versions](joint-versions.md): A mark in three round trips for four, when keepers are far. **Current.**
- [steps-by-interface](steps-by-interface.md): Payments, unwinds, top-ups and marks through each interface, and finding a contract by its reference. **Current.**
- [opens-under-load](opens-under-load.md): What bounds a hub and the book, both directions in one channel version, and an open in 14 round trips. **Current.**
- [saves-in-a-row](saves-in-a-row.md): An open in 15 round trips for 24, by signatures that need no save and mail that waits for none. **Current.**
- [deltas](deltas.md): Saving a write in the middle of a round as a difference, and why not rows or a longer journal. **Current.**
- [update-costs](update-costs.md): An update against its roofline, and writing a contract's terms only once. **Current.**
- [update-latency](update-latency.md): Trading wake-ups for latency. **Replaced** by [engine](engine.md) and [commit-pace](commit-pace.md).
- [short-waits](short-waits.md): What shorter waits cost in CPU. **Replaced** by [engine](engine.md) and [commit-pace](commit-pace.md).
- [disk-stalls](disk-stalls.md): Tracing the slowest updates to the disk. **Record.**
- [bursts](bursts.md): The bursts behind four missed goals. **Partly replaced** by [engine](engine.md).
- [protective-work](protective-work.md): A place for each contract's own steps, at both ends and at its hubs. **Current.**
- [steps-before-marks](steps-before-marks.md): One definition of urgency for a node's limits, and margin steps that displace marks. **Current.**
- [bounded-patience](bounded-patience.md): Lateness is neither blamed wrongly nor an excuse for ever. **Current.**
- [node-restarts](node-restarts.md): A node's restart on one core, against 0.9.0's. **Record.**
- [overload](overload.md): Where a backlog should wait. **Current.**
- [slow-hubs](slow-hubs.md): Pacing opens through a slow hub. **Replaced** by [credits](credits.md).
- [month-end](month-end.md): Settling 600,000 contracts that mature together. **Partly replaced** by [credits](credits.md).
- [renewals-at-once](renewals-at-once.md): Renewing a whole book that falls due together. **Partly replaced** by [credits](credits.md).
- [one-core](one-core.md): The slowest updates on machines with one core. **Partly replaced** by [engine](engine.md) and [resting-connections](resting-connections.md).
- [quiet-nodes](quiet-nodes.md): Why one slow machine held up a book, and what a quiet node now spares. **Current.**
- [an-opens-work](an-opens-work.md): Each save, signature and message of an open, with the rule that needs it. **Current.**
- [cold-processes](cold-processes.md): Restarts on one core, the ahead-of-time cache, and what the compilers cost. **Current.**

## Measurements

- [cost-of-the-new-quorum](cost-of-the-new-quorum.md): Four keepers, sealed signatures and the archive, timed against 0.6.0. **Record.**
- [speed-of-0.7.0](speed-of-0.7.0.md): The changes for speed, timed in groups at full size. **Record.**
- [closing-checks-of-0.8.0](closing-checks-of-0.8.0.md): What the last checks of 0.8.0 showed, and which do not hold. **Record.**
- [cost-of-0.8.0](cost-of-0.8.0.md): What the fixes of 0.8.0 cost in speed. **Record.**
- [promises-of-0.8.0](promises-of-0.8.0.md): Where 0.8.0 promises less than 0.7.0, and why. **Record.**
- [cost-of-0.6.0](cost-of-0.6.0.md): What the fixes of that release cost, measured three times as they grew. **Record.**
- [baseline](baseline.md): The build that later ones are timed against. **Record.**
- [full-size-runs](full-size-runs.md): Runs of the full market on one machine, with their builds. **Record.**
- [many-machines](many-machines.md): What broke at each size of network. **Record.**
- [keeper-placement](keeper-placement.md): Why busy traders' machines get no keeper, and why the market does not fit on 50. **Current.**
- [a-thousand-machines](a-thousand-machines.md): What grows with the network, in the ledger, the placement and the drill. **Record.**
- [resting-connections](resting-connections.md): Quiet connections send no keep-alives, and a dead peer is still noticed. **Current.**
- [three-hundred-machines](three-hundred-machines.md): The whole market's faults on 300 machines, and its exit on 100. **Record.**
- [takeover-and-exit-on-a-hundred](takeover-and-exit-on-a-hundred.md): A takeover, a power cut and an exit of the full market on 100 small machines. **Record.**
- [the-run-on-a-thousand](the-run-on-a-thousand.md): What two runs on 1,000 machines showed, and what would break at ten times the market. **Record.**
- [figures-of-0.4.0](figures-of-0.4.0.md): The performance pages of that release. **Record.**
- [figures-of-0.5.0](figures-of-0.5.0.md): The performance pages of that release. **Record.**
- [figures-of-0.8.0](figures-of-0.8.0.md): The performance pages of 0.7.0 and 0.8.0, with the ledger alone and the API. **Record.**
- [many-machines-runs](many-machines-runs.md): Earlier and repeated runs on many machines. **Record.**

## Testing and reviews

- [open-bugs](open-bugs.md): What fixes left open, and leads. **Record.**
- [manual](manual.md): Guides by task, and references that a test holds to the source. **Current.**
- [quick-suite](quick-suite.md): Where the suite spent its 24 minutes, and how its tests now run side by side. **Current.**
- [simulated-processes](simulated-processes.md): Running the real processes under one seed. **Current.**
- [simulator](simulator.md): Simulating the real state machines against cheats. **Current.**
- [known-failures](known-failures.md): Faults of other systems, with the test for each, and what is fuzzed. **Record.**
- [promise-check](promise-check.md): The promise check, and what it found. **Current.**
- [audit-model](audit-model.md): How the drill's audit knows what is owed. **Current.**
- [auditing-unjudged-pots](auditing-unjudged-pots.md): Auditing an exit whose pots are not judged yet. **Current.**
- [drill-load](drill-load.md): How the drill offers load. **Current.**
- [drill-proxy](drill-proxy.md): How the drill cuts and delays traffic. **Current.**
- [rig](rig.md): One way for the drill and the check to start and break a network. **Current.**
- [review](review.md): Models' reviews of each release's code, also against the libraries that it uses. **Record.**
- [review-of-deals](review-of-deals.md): A model's review of promises 8 to 10. **Record.**
- [review-of-storage](review-of-storage.md): A model's review of the ledger's log, the keepers and the transport. **Record.**
- [review-of-tests](review-of-tests.md): A model's review of the tests of 0.6.0's fixes, with each fix undone. **Record.**
- [closing-scripts-of-0.10.0](closing-scripts-of-0.10.0.md): The known bugs' scripts on the release. **Record.**
- [checks-made-strict](checks-made-strict.md): The loosened checks that are strict again, and 100,000 new seeds. **Record.**
- [checks-of-0.10.0](checks-of-0.10.0.md): The testers of 0.10.0's fixes, and second readings of the tests that changed. **Record.**
- [checks-changed-for-0.9.0](checks-changed-for-0.9.0.md): Models' second reading of the fault tests, audits and judges that 0.9.0 changed. **Record.**

## Bugs

The pages on bugs have [a folder of their own](bugs/README.md).
