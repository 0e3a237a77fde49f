# Where keepers go on small machines

**Problem.** In 0.4.0 the hubs' machines carried every keeper, and were full while a book opened and in an exit. We then [spread keepers by load](a-thousand-machines.md#placement),
and the market on 100 machines got worse: its p99 went from 135 to 467 ms, with the traders' machines 77% busy and the hubs' 27%.

**Why.** The weights said that a hub costs a third of what an end does for a contract. That holds for opens and exits, but a hub sees no update, so in a steady market it costs almost nothing.
A keeper also costs much just by being there: it is one more JVM, with its own packets, wake-ups and syncs. Fifteen keepers of nine nodes each are far cheaper than 47 of three.

**Measured** on half of that network: 50 machines, of which 15 had hubs and 32 traders, with one core each but for the replicas and hub 0. There were 100 hubs, 15,000 traders and 50,000 contracts.
Each column is one run of the same build on the same machines. Both audits were clean.

| | a keeper on every machine | keepers only beside hubs |
|---|---|---|
| 10,000 skewed updates a second, p50 / p99 ms | 56 / 669 | 39 / 133 |
| The median machine of traders, and of hubs, was then this busy | 79%, 24% | 66%, 49% |
| 10,000 even updates a second | 73 / 14,582 | 41 / 483 |
| 20,000 even updates a second | 4,444 / 23,921 | 717 / 11,723 |
| Hub 0's 15,318 leases are repaid, behind that backlog | 21 s | 11 s |
| Opening the book, from cold | 74 s | 116 s |

**Choice.** Neither wins everywhere. A book is opened once and updates go on all day, so a machine that updates keep busy now gets no keeper, and the rest are spread by load as before.
The line is 400 ends of updates a second for each core. It lies between the 625 here and the 278 [on 300 machines](three-hundred-machines.md), where traders with a keeper were 47% busy. It was not searched for more finely.

We first tried to get this from the weights alone, with an end at 20 times a hub and a fixed cost for starting a keeper. That gave the right-hand column. But weights are relative, so on 1,000 machines,
where traders are nearly idle, they would also have crowded the keepers onto the one-core hubs that limit opens and exits. The rule needs the rate of updates, which `keelrow plan --updates` gives it.

**The full market does not fit on 50 such machines.** The last row of updates is its rate, with a thirtieth of its book. On these virtual machines a traders' core is full at about 1,000 ends a second.
At 625 its node used 37% of the core, and most of the rest of its 65% went to the tunnels and the kernel's work for packets.

## Machines by load

**Problem.** Hubs took the first machines, and parties were dealt as if all machines were alike. [On 1,000](the-run-on-a-thousand.md) the two busiest traders had one core each and fell minutes behind.
On 115, a hubs' node with four cores had no more to do than one with a single core, which was full for 40 s of the exit.

**Choice.** A node's load decides only the size of its machine. Machines of one size are taken in the old order, so equal machines and sites get what they got before.
`plan` knows nothing of single parties, so its traders go first only if `--updates` gives each node more than a core can do. The drill knows its market. It deals the parties once evenly,
to see which nodes get the large machines, and then again by load for each core.

By contracts alone, ordinary nodes of traders would have taken four cores from the next busiest hubs, which an exit needs. So a contract counts double at the neighbours of a hub under strain.
Counting it three times, as at that hub itself, put a keeper beside that hub. On the 115 machines, two of the nine large ones now go to the nodes of the two busiest traders. **This has tests, and no timing of its own.**
