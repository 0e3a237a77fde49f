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
| The Java client's watch for silence ignores a connection that fell back to HTTP/1.1. | By reading |
| The command line of 0.7.0 cannot send a collateral of 0 to a node of 0.8.0. | Seen once |
| A person's approval of an unwind is not checked again if its interest rises, though the manual says so. | By reading |
| A link with another name defeats `restore`. | Did not show, since `backup` refuses the path |
| A number past 2^62 in a keeper's packet, and a segment's number of 19 digits. | Shown in tests, and fixed |
| Ten million records of segments, and slow guests that hold all places for copies. | Changed by reading, and not shown |
| One log's records that are set aside keep every log's orphaned segments at that keeper, against their quotas. | By reading |
| A copy that still hears one other node is not replaced by its standby. | By reading |
| A request that is still pending after 90 days is swept out. | By reading |
| Just after an upgrade, `up` on a replica's machine can exit with 0 before the first roll call has found the ledger held. | Seen in three runs |
| A settlement of a frozen contract says "waiting for its turn" while it waits for an offer of a thaw to run out. | Seen |
| An operator's token that is replaced without a quorum may work again if the standby takes over before that is saved. | By reading |
| `restore` in the middle of a change of keepers may go back to the old list with no warning. | By reading |
| A serving copy that answers `NOT_READY` for a hung disk makes the console turn to the standby. | By reading |
| A file of one day's fixings with its year first, and over 31 days old, still reads with its day first. | By reading |
| A month that matures while its settled strip is claimed shows as priced by the index. The payout is right. | By reading |
| An unanswered mark is never claimed, though under `forward.1` it sets the payout if no value is ever posted. | By reading |
| The simulator fails seeds 7218349 and 7221995. [Their traces](bugs/simulators-false-alarms.md) point at its checks. | Seen |
| In seed 7261395 two honest hubs are late to remove a proxy of 25 cents. In 7263069 an end with no stake is late to hand off a spare lease, which seems to wait in the queue of a ledger with three places a block. | Seen, and not traced to the end |
| A notice may act again after a thaw, which costs a cent. | By reading |
| With `--skip-bad-rows`, a renamed second header with a digit or a gap is only a bad line, and a row of distinct words is taken for a header. | By reading |
| `issuer return` looks for a redemption in a list that is cut at 1,000. | By reading |
| A switchover reports failure if the takeover itself takes over three seconds. | By reading |
| A script's second `recover` can need several tries, since a waiting node's new epochs [spoil the code](bugs/a-code-for-one-epoch.md). | Seen twice |
| `replan` passes on no quota. | By reading |
| With far more than 1,024 due notices, one may miss the bound of promise 10. | By reading |

## Checks that are not built or run

- A keeper on a line of 2 Mbit/s during a hub's exit.
- Random faults for changes of replicas, relays, restores and upgrades in the promise check.
- A stale claim at the end of `RandomProceduresTest`, which checks only that each keeper has caught up.
- The drill's audit excuses a lost close by its own record of outages, and not by what keepers held.
- The promise check excuses hubs' extensions after a settlement for as long as faults follow each other.
- `PromisesOnNetworkTest` is not deterministic. Seventeen runs on a busy machine showed three false alarms of its judge, so more may be left.
- The promise check's `CostRises` excuses `STALE` after any posting of the index, and after any larger request, even the asker's own.
- A second reader for the tests that the fixes of porter-1 and of outcomes changed.
- A tester for `replica admit` and `remove` behind routers, for a keeper's move to another address, and for a `restore` or `recover` that is killed.
