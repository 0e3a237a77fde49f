# A takeover and an exit on 100 machines

**Question.** When each hub has only its own few cores, and power is really cut, how long do a takeover and an exit take? One machine cannot say. There
an exit borrows every idle core, and a killed process keeps what it had not synced.

The goals are a p99 of 100 ms at peak, a takeover in 8 s, an exit's armed leases repaid in 20 s, and no update over 30 s when a twentieth of the machines
lose power.

**Size.** A traders' core on such machines [is full at about 1,000 ends of updates a second](keeper-placement.md), and the peak has 40,000. At two thirds
full that takes 62 machines. Hubs and keepers take about 30 more, so 100 is the fewest that hold the market.

**Answer.** The takeover meets its goal and every audit was clean. **The other three goals are missed by far.** [Another page](figures-of-0.8.0.md#many-machines)
has the full market's run, which was on dfe1b7ea. Two tries came before it, on 98ac1b91. All three took 178 core-hours.

## The first two tries

These had 100 machines and a driver. The replicas, hub 0 and its standby had four cores, four more machines of hubs two, and the other 91 one.

The full book opened at about 600 contracts a second, so I stopped it after six minutes. The same machines then ran the scenario with 420,000 contracts, of
which 390,000 crossed hub 0. That build had a throw-away switch for the commit gap.

| | 420,000 contracts, on 100 |
|---|---|
| Peak: p50; p99 | 66; 368 ms |
| The takeover | 4.7 s |
| Five machines lose power: their nodes serve | after 15 to 23 s |
| Their two keepers count again | after 160 and 197 s |
| Updates over 30 s in that phase | 53,487 |
| The exit | 164 s |

## Where a small hub's core goes

Two of the 29 one-core machines of hubs were never idle, and the whole book waited for them. This is one of them.

| | share of the core |
|---|---|
| The parties' thread | 12% |
| The rest of the node, mostly sockets | 17% |
| The keeper beside it | 15% |
| The machine's own tunnels | 25% |
| The kernel's workers | 9% |
| Taken by the host | 20% |

Such a machine handled about 3,200 packets and 80 syncs a second. With 95 peers, a packet of mail nearly always holds one message. Only the keepers' traffic
can be gathered, so I switched every node's commit gap, and every keeper's rest, each 40 s while the smaller book opened.

| gap; rest, ms | opens a second |
|---|---|
| 7; as built | 820, and later 730 |
| 7; 10 | 720 |
| 20; as built | 1,040 |
| 50; as built | 1,270 |
| 50; 10 | 1,200, and later 1,360 |
| 120; 25 | 1,390 |

**Choice.** A keeper's rest gains nothing. A fixed gap of 50 ms would add about 65 ms to every update. But a save took about 8 ms under updates alone and 20 to 40 in
the book, against a least of 2 to 4. So on one core the gap is now three times what a save usually takes beyond the quickest, from 7 to 60 ms. Distance alone does
not lengthen it. **That rule has not been timed alone.** With it the full book opened at 1,150 a second, but on other machines, and more of them.
One hub was seen at 19 saves a second in that book, as intended. Another made 70 a second in the exit, which I cannot explain.

## Why the exit takes minutes

In the full run, 96% of the pots were funded after 14 s, and 84% of the leases repaid after 40 s. Most hubs' machines were full until about then. One that I watched
was then nearly idle, with money still to recover. The rest appears to be the power cut of 70 s before, though I did not trace single leases.

- Two of the hubs' machines had been restarted, and they were the two slowest. Their keepers were still checking records on the same core.
- One traders' node had a keeper on one of those, and another beside hub 0's standby. So it had no quorum for 107 s. Three nodes met the same in the smaller run.

So **a keeper that takes minutes to count again turns two faults in a row into two at once.** [The work on restarts](keeper-restarts.md) came between the runs, and
took 160 and 197 s to 99 and 176, with three and a half times the book. A keeper also gives the node beside it a head start of up to 15 s. Those nodes served after 34 and 46 s.

## Wrong guesses

- I sized the network by the traders' cost in 0.5.0. But with four keepers to a node, keeping alone took 58% of 34 cores at peak.
- I took the keepers' even steps of 20 s for whole copies. They were checks of seals.
- I expected more traders' machines, and the longer gap, to lower the peak's p99. It rose, to 536 ms. The book was larger and the machines were others, and in both
  runs the slowest traders' machine was full while the median was three quarters busy. A network must be sized for its slowest machine, and those differ by two.

## What to try next

- Run it again with [the later changes](keeper-restarts.md#after-the-run-on-115-machines) to the order of a keeper's checks, and to keepers beside standbys.
- Give every hub's machine two cores.
- The drill's book comes in waves of 20 s, with all but the slowest machines half idle between them. A gentler window in `Bulk` may open it sooner.
