# What fixes left open, and leads

[The README](../README.md#known-issues) lists the open bugs, and [another page](suspects.md) the suspects of 0.7.0. Models found all that is on this page.

## Leads

| lead | state |
|---|---|
| Three guests' downloads at once may hold over 250 MB of a keeper's heap, and a guest's 72 peers may each pin two uploads. | By reading |
| A keeper's file of guests drops half a character of a guest's own host name. | Shown in a direct call |
| A hub of 0.7.0's kept folder waited two minutes to load its parties, with a load of 400 on 32 cores. | Seen twice in one run, and not at a load of 200 |
| The demo stopped with "this party has no lease" after its hand-off, at that load too. | Seen once |
| No open finished for 38 s while two sites were cut from each other and one had restarted. | Seen once |
| With 30% of packets lost at one site, opens stall everywhere for up to 30 s. | Seen |
| The command line of 0.7.0 cannot send a collateral of 0 to a node of 0.8.0. | Seen once |
| A link with another name defeats `restore`. | Did not show, since `backup` refuses the path |
| A number past 2^62 in a keeper's packet, and a segment's number of 19 digits. | Shown in tests, and fixed |
| Ten million records of segments, and slow guests that hold all places for copies. | Changed by reading, and not shown |
| One log's records that are set aside keep every log's orphaned segments at that keeper, against their quotas. | By reading |
| A copy that still hears one other node is not replaced by its standby. | By reading |
| An operator's token that is replaced without a quorum may work again if the standby takes over before that is saved. | By reading |
| `restore` in the middle of a change of keepers may go back to the old list with no warning. | By reading |
| A serving copy that answers `NOT_READY` for a hung disk makes the console turn to the standby. | By reading |
| A file of one day's fixings with its year first, and over 31 days old, still reads with its day first. | By reading |
| An unanswered mark is never claimed, though under `forward.1` it sets the payout if no value is ever posted. | By reading |
| A notice may act again after a thaw, which costs a cent. | By reading |
| With `--skip-bad-rows`, a renamed second header with a digit or a gap is only a bad line, and a row of distinct words is taken for a header. | By reading |
| A switchover reports failure if the takeover itself takes over three seconds. | By reading |
| The first try of a mark with no `age_ms` is forgotten 90 days after that try, and not after its outcome. | By reading |
| A try that waits for admission keeps the limits that its token had when it arrived. | By reading |
| An index's first curve is not weighed against the index, so a price in the wrong unit passes. | Seen |
| A curve's file that gives a quarter by a tenor, or by start and end dates, reads as its first month. A column of dates that contradicts `--date` is ignored. | Seen with `--dry-run` |
| A slow ledger clock that runs through a midnight which the ledger had already passed moves that day's end. | By reading |
| A hub never lists a channel that a trader opened and closed while it was away. It had no money there. | Seen once, in [the outside check](promises-of-0.9.0.md) |
| `replan` passes on no quota. | By reading |
| With far more than 1,024 due notices, one may miss the bound of promise 10. | By reading |
| A notice names the keepers of the moment, so switching off just after replacing three of them may leave one that nobody may send. | By reading |
| After an outage of the ledger every node opens a second stream, which can push keepers out of a replica that is full. | By reading |
| The other end can put off a sleeper's freeze by about three windows, during which only a spare lease's interest runs on. | By reading |
| A frozen contract's settlement expires at the asker, the pot is collected at the same split, and the approver is told `DONE`. The money is the same. | Seen in the simulator, with an added audit of asks |
| The ledger can wait for a dead candidate after a removal that 0.8.0 left unfinished, or if that candidate's settled seats are two changes old. | By reading |
| A disk that hangs only in a sync is not reported. | By reading |
| Damage that is found in `history/index` while a node runs is mended only at the next start, and raises no problem. | By reading |
| A cell such as `C5 Apr-35` is not compared with its row's month. | By reading |
| Two keepers waited for news from the ledger whenever `status` was asked for two minutes, on a short clock and at a load of 400. | Seen once |
| At that load a new node's standby served first, which `CutOffCopyTest` does not expect. | Seen once |
| A node that was restarted on one core under 1,300 updates a second refused about 10,000 of them. A node's start still grows with its live book. | Seen |
| Swamped keepers take 10 to 20 s to recover, and a bystander on a flooded node has four or five times its usual p99. | Seen |
| The worst `CollectPot` of a portfolio reads about 250 curves of 340 months, and is free when it is refused. | By reading |
| A renewal that a party which is behind has not yet signed still fails at the usual height. | By reading |
| An import of a blotter with 100,000 rows had not returned after several minutes. | Seen once |
| The first report of a book after a start took 1.1 s for 42,200 trades. | Seen |
| A value that is posted within a block of the upgrade from edition 1 can lose its unit, as an earlier one does. | Seen |

## Checks that are not built or run

- Outside `unaided.toml`, a drill's count of answered stale claims includes the cheats' own answers.
- [The simulator of real processes](simulated-processes.md) takes about a minute a seed. It has no model of CPU cost or full disks, and its workloads have no tokens or notices.
- The simulator's `ReplyAudit` excuses any signature that gets `TOO_OLD`, and `payout_in_doubt` is tested only where it is true.
- The mutation `fast-r3-active` survives, as it does on 0.8.0. About ten others may no longer match their sources.
- No tester has tried a portfolio's paying move, a rolling upgrade, the custodians or the second approver. The drill and the promise check have no portfolios.
- The full form of `RollingUpgradeTest` fails: two opens ran out of time, a command took 19 s against a limit of 10, and its audit was not reached. The small
  form failed once on such an open, at a load of 200.
- The simulator's random schedules have no sweeps or proposals. A proposal's expiry and bounds, and a cost that rises after its approval, have no test.
- Nothing tests that `replica upgrade` refuses on a ledger of 0.7.0 with a member away, or trades on such a folder under its own edition.
- No test through the API has a portfolio's hand-off or freeze.
- The scripts of the swamp bugs and the scenarios of overload have not been run since admission began to bear a queue of 10 s.
- The container's image has not been built, and its example has not run on Kubernetes.
- The dashboard's queries were run in Prometheus, but it has not been loaded into Grafana.
- Random faults for changes of replicas, relays, restores and upgrades in the promise check.
- A stale claim at the end of `RandomProceduresTest`, which checks only that each keeper has caught up.
- The drill's audit excuses a lost close by its own record of outages, and not by what keepers held.
- The promise check excuses hubs' extensions after a settlement for as long as faults follow each other.
- `PromisesOnNetworkTest` is not deterministic. Seventeen runs on a busy machine showed three false alarms of its judge, so more may be left.
- The promise check's `CostRises` excuses `STALE` after any larger request, even the asker's own.
- A second reader for the tests that the fixes of porter-1 and of outcomes changed.
- A tester for `replica admit` and `remove` behind routers, for a keeper's move to another address, and for a `restore` or `recover` that is killed.
