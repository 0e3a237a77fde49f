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
| Seed 4280 of the standby's simulator fails with "needless takeover". The trace points at the scenario. | Seen, and later seeds were not run |
| The promise check failed a renewal that ended 50 blocks after its contract had settled (strict-2). It seems to have been drafted before, so the judge may be too strict. | Seen once, with seed 102 at a load of over 200 |
| One of a run of 100 switchovers was refused, since the keepers did not hear the standby. A second run passed, but asked again after such a refusal. | Seen once at a load near 190, and not traced |
| The other end might chain inquiries, so that a sleeper's notice for a lease never gets in. | By reading |
| With terms of over 48 hours, `LockGate` may allow no top-up of a reserve, so that the lease never renews. | By reading |
| One log's records that are set aside keep every log's orphaned segments at that keeper, against their quotas. | By reading |
| After `recover`, if the new keepers cannot take the history, another `keeper use` may have no effect. | By reading |
| Two stale keepers can get a signed move's lease handed off in a narrow race. | By reading |
| A log that `recover` rolls back may revive an earlier operator's token. | By reading |
| A copy that still hears one other node is not replaced by its standby. | By reading |
| A file of one day's fixings dated `27-Jan-08` reads as 2008 with no doubt. | Seen once |
| Rows under a second header can cancel trades by the first header's columns. | By reading |
| The console's "Open redemptions" filters a list that may be cut short. | By reading |
| A request is swept out 90 days after its first try, even if it is still pending. | By reading |
| With far more than 1,024 due notices, one may miss the bound of promise 10. | By reading |

## Checks that are not built or run

- A keeper on a line of 2 Mbit/s during a hub's exit.
- A cheat or a mass exit during a partition between sites.
- Random faults for changes of replicas, relays, restores and upgrades in the promise check.
- A stale claim at the end of `RandomProceduresTest`, which checks only that each keeper has caught up.
- The drill's audit excuses a lost close by its own record of outages, and not by what keepers held.
- No test forces [strict-3](bugs/strict-3.md) or [strict-1](bugs/strict-1.md), and strict-2 can fail `PromisesOnNetworkTest` by chance.
- No test drives the guard of the history at the start of a change of keepers, or its wiring to the real `History`.
- `ProofCommandsTest` tests sifter-9 only if its export happens to have two signers.
- No test has a revocation that 0.7.0 saved overrule an older `tokens` file.
- The promise check's `CostRises` excuses `STALE` after any posting of the index, and after any larger request, even the asker's own.
- A second reader for the tests that the fixes of porter-1 and of outcomes changed.
- A tester for `replica admit` and `remove` behind routers, for the keepers' lists, and for the console across a takeover.
- Tests that are expected to fail, for what is left of limit-7, read-2, caveat-7, member-9, audit-8-stale, ops-13, clerk-3, broker-8, latch-1, latch-2, sifter-1 and sifter-5.
