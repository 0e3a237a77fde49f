# Opens through a slow hub

The window described here was replaced by [credits](credits.md).

**Problem.** Nothing slowed the senders. With one hub offered more than it could do, 15% of the opens took over 30 s. Each waiting open was
repeated, the repeats lengthened the hub's queue, and [declining late offers](safe-defaults.md#hubs-that-are-too-busy) came too late to help.

**Options.**

- Refuse with `OVERLOADED` when the command arrives. Its hubs are often not chosen yet, and every client would have to retry. Not built.
- A fixed window. It is too wide for 70 nodes and a slow hub, or too narrow for two nodes and a fast one. Not built.
- A window for each hub, shared by a node's parties, that exists only while the hub is late (`OpenPace`). It needs no new message and no saved state.

`torn-installs` without its faults, on 100 machines: every open crosses hub 3, which had 8 cores, and two in five cross hub 0, on the slowest machine.
1,000 opens a second for 15 s, then 3,000 for 40 s. One run each, in this order, on the same machines.

| | over 30 s, of 134,955 | expired | channels claimed | p50 of the last 30 s | caught up in |
|---|---|---|---|---|---|
| A window for every hub of a late open | 1,887 | 0 | 0 | 11.5 s | 19 s |
| No window | 19,723 | 98 | 123 | 1.5 s | over 30 s |
| **A window only for hubs that answered nothing within its block** | 1,214 | 0 | 0 | 2.5 s | 22 s |

The medians are of the opens that took under 30 s.

**Choice.** The last. My first rule blamed hub 3 for hub 0's queue, and so held up the paths that avoid hub 0. A window does not make the hub faster: p99 was still 26 s.
An open begins anyway after three windows, so one through a dead hub still ends.

**A mistake.** An open that its own node then refused kept its place. After a hub's channels had closed, 8,000 waited for a minute to be told so. `torn-installs` with its faults showed that.

## Opens that expired in a book

2,996 of one book's opens had expired, and in a later one 2,212 did, with the window in place. I followed two of them. In both the far end had signed, the last
hub never did, and the hub before it was on one machine that was 100% busy. So that slow hub's proposal to lock the stakes had not got through in a minute.

A party reads its mail before it proposes. If it is so slow that its neighbour's next version is always there first, it only ever accepts. The rule that
[crossings take turns](one-sequencer.md) does not help, since it never gets a proposal out. Two bare parties, one flushed a tenth as often as the other, show this.

Now a party that accepts while it has changes of its own counts that as a lost crossing, and proposes before it reads the next version (`SlowNeighbourTest`).
The next full book had no retry. It ran on other machines, and two earlier ones had had none either.
