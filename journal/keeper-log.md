# Keepers: a single-writer log on two of three

Release 0.7.0 replaced this quorum by [three of four](keeper-quorum.md).

**Problem.** An update waits for three saves in a row, within a p99 of 25 ms, also while a keeper
dies. Any keeper may come back with an old disk and not know it.

**Options.** Both ran 60,000 record writes a second from 8 nodes, once, on a machine whose load average
was 43 to 67 on 32 cores. The ratios mean more than the times.

| | CPU, nodes and keepers | p50 | p99 |
|---|---|---|---|
| One Ratis group, **one** save, no TLS, no RocksDB (`alternatives/keeper/RatisKeepers.java`) | 4.2 cores | 11.4 ms | 273 ms |
| The same after its leader was closed | 4.8 cores | 22.5 ms | 361 ms |
| Single-writer log, **three** saves, TLS and RocksDB (`KeeperBench`) | 3.0 cores | 11.3 ms | 17.5 ms |
| The same with a keeper killed | | 12.0 ms | 51 ms |

Ratis had its default settings and had just come out of an overloaded warm-up, so it could be made
to do better. It would still have a second hop, a pause at each leader change, and no answer of its
own to an old disk. A node is already the only writer of its records, so there is nothing to elect.

**Merging is not enough.** Keeper A confirms an entry, loses its disk and merges with B just before B
gets that entry. The node adds A's old answer to B's new one, and the entry is on one disk. Hence views
and rounds. Without the change of view, the simulation loses a save at seed 2407. It also fails when a
keeper counts from its start (seed 3), merges with one peer (37), commits before the new epoch has a
saved entry (0), takes entries from a peer that is not ahead (1191), or counts before it holds all that
its node has saved (340).

**What cannot be had.** A restarted keeper may count on its running node's word, or one dead keeper and
one restart would stop the node. But that looks exactly like an older copy of the node meeting a keeper
that forgot fencing it. We kept the availability, made the keeper ask its peers first, and state the
limit.

**Wrong guesses.**

- The writer took "was once sent the adopted log" to mean "holds it". At seed 15054 all three keepers
  fetched a different tail from each other, and the start never ended.
- The watchtower first answered from entries that only one keeper held, since a node may die before
  it says what is saved. The protocol's simulator found the loss: such an answer can carry a signature
  that the restarted node knows nothing of. Now a second keeper must confirm the entry. Committing on
  that word was tried. It needs both to count, so one dead keeper and one restart left a dead node
  undefended; and the simulation still broke it once in 14,576 seeds. So the entry is shown, and not
  committed. The present rules pass 30,000 seeds. The seeds above are those of the code at each finding.
