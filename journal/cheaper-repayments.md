# Cheaper repayments, and young leases that go fast

**Problem.** In 0.8.0 a lease cost 0.55 ms of CPU and 17 KB of disk in [the busiest hub's exit](cost-of-0.8.0.md), and the exit is bound by CPU. We set out to halve both.
**The changes on this page take about a tenth off the CPU and the bytes, and not a half.** The largest gain is in a case that our scenarios had avoided.

**Method.** A drill takes minutes to open its book, and in a small one commits and compilers hide the cost of a lease. So `ExitBench`, in `sim`, runs real parties and the ledger's rules on one thread,
over a market of the drill's shape whose ledger is as short of room. It has stand-ins for signatures, and no sealing, keepers or sockets. Its counts are exact. Its times come from a crowded
machine of AMD EPYC vCPUs, where equal runs differ by up to half, so each comparison ran both builds side by side. All its figures here are for 78,000 leases.

```sh
sim/run --count 1 && java -Xmx5g -cp "sim/target/test-classes:$(cat sim/target/classpath)" org.keelrow.sim.ExitBench 78000 3 45
```

## Where a lease's time went

In the bench the parties took 70 µs a lease and the ledger's rules 5. No part stood out but the decoding of leases, which was a quarter. A lease was decoded about twelve times, where five would do.
It had 0.35 channel versions, where its live channels need 0.19. By the profiles of small drills, a version costs about 0.45 ms in all processes, so that is another 160 µs.

## Which removals wait

While hand-offs queue at the ledger, [half of all channels waited for every second block](exit-as-backlog.md#how-many-versions). A large channel gains little by that, and leaves its work for the end.
A small one's pots mostly come in one or two blocks running, and it often still needed two versions. Cells are for each lease.

| a channel waits | versions | of those, after the last block | removals after the last block | bytes saved |
|---|---|---|---|---|
| For every second block, as before | 0.35 | 0.039 | 0.41 | 1,476 |
| The same, unless it has 12 removals | 0.36 | 0.038 | 0.27 | 1,522 |
| Until the queue is empty, or it has 32 | 0.21 | 0.196 | 1.41 | 1,175 |
| Two blocks, or until it has 32 | 0.25 | 0.057 | 0.46 | 1,283 |
| Until a block brings it nothing, or it has 32 | 0.23 | 0.062 | 0.82 | 1,231 |
| The same with 16 | 0.25 | 0.056 | 0.54 | 1,275 |
| The same with 8 | 0.28 | 0.042 | 0.28 | 1,351 |
| The same with 5 | 0.31 | 0.041 | 0.23 | 1,437 |
| **The same with 8, and two blocks at most** | **0.29** | **0.047** | **0.29** | **1,375** |

The exit's time is its last block and what follows, so we took a row with fewer versions and no more work at the end. The bound of two blocks keeps it inside the three after which a lease is written.
[A later rule](no-wait-makes-work.md#fewer-versions) has replaced this one.

**Cost.** The first block now gives the nodes an eighth of the versions that it did. Cores that are idle then cannot be had back, so where an exit is bound by CPU throughout, this gains little time.

## A shelved lease is not decoded again

The shelf held a waiting lease as its stored bytes, and each check, proposal and booking decoded and advanced it. It now holds a `Repayable`: the terms, the proxies and the verdict. The functions that
work out a removal, its event and the totals take either that or a whole lease, so there is one copy of those rules. Any other use reads the record again.

| | before | after |
|---|---|---|
| Repaying, µs a lease, in three runs | 68, 61, 59 | 58, 51, 51 |
| Allocated, KB a lease | 61 | 49 |
| A shelved lease, in objects and about so many bytes, by counting | 9; 950 | 4; 400 |

**Cost.** It is about 250 lines. A lease that is not advanced after its last removal must be known to have nothing to do, which `ShelvedLeases.waitsOnlyForRemovals` decides. Others stay in memory whole.

**Mutations.** `fast-drop-repaid` and `fast-r3-active` both survive on 0.8.0. The first had come to need a second rule broken, and is caught with that edit added. We did not find why the second survives.
Its script watches for a hub's proposal, and since 0.7.0 it is the end that proposes, which is the likely cause.

## Young leases

The ledger takes a fast hand-off of a lease under half a window old only if a channel on its path is claimed. A hub hands off as soon as it decides to claim, so before the ledger shows that.
Its young leases therefore went in the complete form, at nine times the bytes. Our scenarios wait 35 s after the last open, which hid this. We met it by mistake, in a drill that waited 12 s.
A hub that takes 3,000 opens a second has 90,000 such leases.

They now wait for the claim, or until they are old enough.

| every lease is young | before | after |
|---|---|---|
| The bench: blocks | 22 | 12 |
| Its versions, and bytes saved, for each lease | 1.00; 4,195 | 0.60; 2,346 |
| A drill of 12,000 leases, 12 hubs and 20 places a block: **repaid, s** | 36.7 | **11.0** |
| Its bytes on the ledger, MB; its extra disk for a lease, KB | 5.0; 31 | 0.6; 8 |

The drill ran once on each build, on four cores, with clean audits. The later build also has other work on updates and opens, which changes no hand-off.

The bench still takes twice the blocks of an old book, because hubs' claims share a tenth of each block with thousands of traders' claims. That is also why not every young lease waits.

| which wait | result |
|---|---|
| All but 48 in each block, for three blocks at most | 22 blocks. The claims came later than that. |
| The same with no bound | 18 blocks. With 88 senders, 48 each filled every block. |
| All but 8 and one for each 16 old ones | No different where all are young. By arithmetic it is slower than not waiting where a tenth are, since a small hub's claim can take longer than their complete form. |
| **All but 8 and one for each 4 old ones, in a channel of over 480** | The table above. |
| The same as the third row, in a channel of over 48 | As many blocks as with 480, and 15% fewer bytes. But every small exit of young leases would take a block more. |

**Cost.** An exit of a few hundred to a few thousand young leases in one channel takes one block more. A waiting lease is read again in each block, so the parties' own time rose from 153 to 172 µs in the bench, which leaves out the signatures that it spares.

## Warming the code

With the servers' cache, the compilers of all processes took 5.6 core-seconds in an exit of 14,000 leases, and 10.4 without it. A hubs' node threw away about 50 compiled methods, half of them because
a class such as `Status.Lease` had not been initialised when they were compiled. Each row is one run.

| tried | compilers in the exit, core-seconds | result |
|---|---|---|
| A training whose blocks are full, so that it sees a rush | 5.6 | The hubs' node threw away 49 methods for 55. Not kept. |
| Also initialising all protocol classes at a start, with `AOTCompileEagerly` | 5.3 | It threw away 27, but made 204 optimised methods in the exit for 264. The start compiled for 17 s more. Not kept. |

JDK 25 keeps profiles and no machine code, and it seems to optimise a method only once that has run for a while. A node could rehearse an exit in memory at each start, but that would cost every one-core machine seconds, for a few percent of one large exit.

## Not built

| idea | why not |
|---|---|
| Keep a lease decoded while its version is under way | By arithmetic the collector takes back most of the gain, and most of all when a neighbour is behind. |
| Spare an end the read of its contract | Only leases under two windows old have it, at about 6 µs in the bench. It is how a contract that is moving to the lease hears of the pot. |
| Read at a claim only the leases that this party hands off | It is 5 µs, spent while the first block is awaited, and it brings the lease into the cache for the busy time. |
| Count a version with no write of its channel | The events need a mark that they are written, and views would lag. That puts the write off, and saves none. |
| Let senders share a place, for claims or hand-offs | It would take 4.2 blocks to 3.7, which is a second on average. It changes the ledger's rules, and a block would hold more than its number of transactions. |
| Time [bundles](bundles.md) again | We had said to wait until a lease costs half as much, and it does not. |

## What is left

The floor is [about 0.18 ms](exit-as-backlog.md#roofline) a lease. By the counts above, these changes take 40 to 50 µs off 550. The profile that is left is flat: no function of the parties has over a seventh, and most of the time is in
first touches of memory. Halving the rest needs fewer than six writes for a version, or no version for each small channel. Both change a rule.

**Wrong guesses.** We expected the shelf's change to halve the parties' time, and it took off a seventh of the repaying. Our first three runs of the compilers' flags had no cache at all, since a small drill does not train.
