# What fixes left open, and leads

[The README](../README.md#known-issues) lists the open bugs. Models found all that is on this page.

## Leads

| lead | state |
|---|---|
| A `keeper serve` line can name another's log, since it has no signature by the log's key. | By reading |
| One guest's slow keepers can hold up other guests' history. | By reading |
| Three guests' downloads at once may hold over 250 MB of a keeper's heap, and a guest's 72 peers may each pin two uploads. | By reading |
| A keeper's file of guests drops half a character of a guest's own host name. | Shown in a direct call |
| Seed 1423 of the standby's simulator fails with "no progress with takeover 1". | Seen once, not traced |
| A hub of 0.7.0's kept folder waited two minutes to load its parties, with a load of 400 on 32 cores. | Seen twice in one run, and not at a load of 200 |
| The demo stopped with "this party has no lease" after its hand-off, at that load too. | Seen once |
| No open finished for 38 s while two sites were cut from each other and one had restarted. | Seen once |
| With 30% of packets lost at one site, opens stall everywhere for up to 30 s. | Seen |
| The Java client's watch for silence ignores a connection that fell back to HTTP/1.1. | By reading |
| A flipped hex digit of a signing key passes `backup`. | By reading |
| `standby` does not copy the node's proxy. | By reading |
| The command line of 0.7.0 cannot send a collateral of 0 to a node of 0.8.0. | Seen once |
| A backup that was made before a node had a party may revive a replaced operator's token. | By reading |
| A standby on the host of a node with a remote API advertises loopback, so a browser sends its token to its own machine. | By reading |
| The promise check does not allow `STALE` after a hand-off or a new index value, so it may report a false breach. | By reading |
| Two stale keepers may freeze a healthy contract by the notice of a move that failed, since it has no answer. | By reading |
| A notice takes no bond, yet can make the honest end pay a fee and post one. A paused node may claim for one that has lapsed. | By reading |
| A crash between saving a lease's close and deleting its notice may leave that record for good. | By reading |
| A person's approval of an unwind is not checked again if its interest rises, though the manual says so. | By reading |
| A follower of the ledger stays with a very slow replica during large blocks. | By reading |
| Elections may be blocked if a candidate with an uncommitted change dies before its first append. | By reading |
| A link with another name defeats `restore`. | Did not show, since `backup` refuses the path |
| A number past 2^62 in a keeper's packet, and a segment's number of 19 digits. | Shown in tests, and fixed |
| Ten million records of segments, and slow guests that hold all places for copies. | Changed by reading, and not shown |

## Checks that are not built or run

- A keeper on a line of 2 Mbit/s during an exit, and kills in the middle of `replica replace`.
- A seeded test of the operator's procedures in random order.
- One function for a channel's target and one gate for locked money, with their bounds asserted in the simulator.
- The simulator's `LedgerChecks` lets any notice's window end early. It should allow that only once the awaited version is shown.
- `OptionsTest`'s stalled end now has its keepers off, and nothing tests it with them on.
- The promise check excuses `STALE` for an ask that overlaps any new price. It should require a rise.
- A second reader for the tests that the fixes of porter-1 and of outcomes changed, and a tester for those, the console, the reports and the funding policy.
- A cheat or a mass exit during a partition between sites.
