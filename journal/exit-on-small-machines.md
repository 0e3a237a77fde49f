# The exit on small machines

**Questions for 115 machines,** written before they were borrowed. One machine cannot answer them, since there a packet costs a tenth as much and a node has a handful of peers.

1. Do real one-core hubs meet the cliff at 20 s that a model of one showed?
2. With the hubs on the machines that have several cores, and keepers alone on the small ones, what is the tail then?
3. Where does a real one-core machine's time go in an exit?

No fewer machines will do, since a small machine's cost is set by its hundred peers and by the full rate of updates.

**Answer.** The full market's exit took **30.4 s** on this release's code, and 18.5 s on a trial build and other machines, where 0.9.0 took 98. So the goal of 20 s was met once and missed once. Nine tenths were
repaid within 15 s both times. Updates still fail in it. All that is left of the tail is one or two traders' machines that were full before the exit began.

The machines were sized as [before](where-the-time-goes.md), with `--hub-share 0.3`, and borrowed twice, for 286 core-hours. **A machine's speed changed from one run to the next, and the slowest sets the time,** so
no single pair of runs shows a change's gain exactly. 0.9.0 itself was not run again. The drill was that of 0.9.0 in how it times an exit, except in the fourth row below, which had the slower polling.

## Each change

These are single runs of `exit-on-many.toml` on the first set of machines, with `lab/sample` running. The *trial* is the three patches that became [the rule for waits](no-wait-makes-work.md), with counters.
Only the last row was audited, and it was clean. The first three are timed by the one-core hubs' counters.

| hubs are on | build | all are repaid, s | the median one-core hub has made 90%, s | updates at peak: p50; p99, ms | in the exit's minute: p50; p99, ms; refused |
|---|---|---|---|---|---|
| One core, beside a keeper | The bug fixes alone | over 110 | 17.4 | 87; 384 | 120; 646; 163 |
| The same | The trial | 30.9 | 17.2 | 74; 526 | 100; 847; 445 |
| The same | The trial, and keepers give way | 19.8 | 16.7 | 170; 841 | 513; 2,923; 0 |
| The same | The rule, pots that wait for their channel's, and [gathered mail](mail-for-a-full-core.md) | 21 to 26 | | 175; 890 | 196; 1,373; 356 |
| **Four cores** | The trial | 20.3 | | 39; 291 | 48; 438; 3,032 |

The hosts took more in the third and fourth runs, as their peaks show. The fourth is read from a gauge every 5 s, since we gave the machines back by mistake just before its audit ended.

**The cliff is real.** In the first row 25 of the 26 one-core hubs' nodes had made 90% of their repayments by 25 s. The other had made 62% after 110 s. It had then received 38,570 messages for 2,250 channels: 9,870 repeated
proposals, 11,000 pings and replies about channels, and 5,438 asks. It had also written 10,590 leases. In the second row the slowest nodes received about 5,300, and wrote six leases at most. But that one machine was no longer
the slowest by then, so 30.9 s flatters the trial.

## Two ways to give the payers their core

On a one-core machine of hubs the parties had 11% of the core in an exit. The keeper had 13%, the compilers 9%, the host 13%, and packets most of the rest.

| design | the exit | what it costs |
|---|---|---|
| **Hubs gather on the larger machines, and one-core ones run only keepers** | 20.3 s, of which all but one trader's node took 16 | A node has 33 hubs and not 5, so its loss stops more. It needs such machines. |
| [A one-core keeper rests for 80 ms a round](alternatives/full-core-switches.patch) during the exit | 19.8 s | Every node's saves wait, so the median update took three times as long as at that run's peak. |

**Choice.** The first, as `HubMachines`. It repays as soon, and its updates were the quickest of these runs, at peak and in the exit. The book also opened in 162 s, against 220 to 286. Its keepers answered every stale claim within a block.

We switched the second on by hand for 31 s, since a keeper is not told how full blocks are. Its defence was not audited. It left those machines a fifth idle, so a shorter rest would do as well for less. **For a network
that has only one-core machines it is the step to try,** with a signal of its own. `plan` leaves such a network as it was. Giving half of its hubs' machines to keepers would double each node's leases, and by the model's figures gain nothing.

The drill's hubs get 28 cores in this way, and have one standby. `plan` keeps half of the larger machines for standbys, so the same hosts give its hubs 20. That was not timed.

## Where the time goes

Both runs are of `many-machines.toml` with the hubs gathered, and both audits were clean, over 8.5 million operations. The six machines that lost power were two of keepers and four of traders. In 0.9.0's run the two
with keepers also had hubs. Neither build had [the last change to starts](who-may-sign.md).

| the exit | the trial, first machines | 58931a2d, second machines |
|---|---|---|
| Leases | 392,112 | 392,111 |
| **It took, s** | **18.5** | **30.4** |
| The limit, which is the ledger's five blocks, s | 10 | 10 |
| The last pot was funded, s | 12.8 | 11.2 |
| Leases that were repaid by about 13 s; by about 15 s, % | 89; 99.7 | 97.6; 98.1 |
| Half of the 85 nodes had made 90% of their repayments, s | 13.1 | 11.7 |
| 90% of the nodes had, s | 13.2 | 12.2 |
| The last had, s | 18.0 | 30.2 |
| Hubs: computing; in the kernel; on disk; taken by the host; waiting, % | 35; 21; 4; 2; 35 | 31; 15; 3; 5; 24 |
| Traders: the same | 45; 23; 0; 6; 25 | 48; 22; 0; 9; 21 |
| Keepers: the same | 21; 29; 6; 2; 40 | 20; 26; 5; 9; 40 |
| Replicas: waiting, % | 66 | 64 |
| Updates of the exit's 70 s that failed, of 1.4 million | 17,285 | 46,758 |
| Updates that failed at peak, of 600,000, with no fault | 0 | 1,025 |
| The book, s | 477 | 687 |

Shares are up to the 90%. The first column's are of the median machine, and the second's are means, with the two dead machines among the hubs. Machines mostly waited for the next block.

| why the last were last | 90%, s | all, s |
|---|---|---|
| Second run: a slow machine of traders. Its host took a quarter of the core, and it refused 8,893 updates before any fault. Its mail was 55 s old when the exit began, and its parties had 12% of the core. | 30.2 | 30.4 |
| Second run: one that had lost power, and served again only 18 s before the exit, in unoptimised code | 18.6 | 23.0 |
| Second run: every other node | 12.7 at most | 14.9 at most |
| First run: a slow machine of traders, and then one that had lost power | 18.0; 15.0 | 18.5; 16.4 |

We cannot tell from two sets of machines whether the later changes made that slow machine better or worse. The typical node finished 1.4 s sooner, about as much as the last pot came sooner.

**The power cut cost more than in 0.9.0's run.** The four traders' nodes served again after 26 to 42 s and 21 to 53 s, against 20 to 31, and 74,227 and 105,292 updates failed around it, against 45,393. One spent 12 s on its
API, 7 on its keepers and 17 on loading. [Later timings](node-restarts.md) on one machine found the two releases about equal.

## What stands in the way

- **A machine that cannot bear the peak cannot also repay.** Only a trader's own node can sign for it. The slow one had 6,795 repayments, and its parties got 3.6 s of the core in those 30 s. To meet 20 s whatever the
  machines, parties would have to move off one that stays full.
- **The failed updates are those machines'.** Every refusal that we traced was at a full or restarted node, or at the other end of its contracts. A restarted one needs about 25 s of optimising, and
  [gets 6% of the core](compilers-on-one-core.md) for it. Its profile is flat, so nothing smaller than that will help.
- **Cheats cost a block or so.** A neighbour that shows a stale version hands nothing off until it sees its own claim. Claims have ten places a block while hand-offs fill the rest. In the run of 20.3 s one block so had 5,639
  hand-offs, and a quarter of them were sent only after it. Packing several senders' claims into a place would end that. We did not build it, since it changes how a flood of claims is shared, and the tail is bound by CPU anyway.

## Wrong guesses

- We expected keepers that give way to slow the repayments, which wait for saves too. Slow saves made every node commit less often, and the packets that this spared were worth more.
- We expected the large hubs to be the new tail. They were idle for a quarter of the time or more, with a flat profile.
- We expected the cipher to be most of what cold code costs. It was 5%.
