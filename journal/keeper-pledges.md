# A restarted keeper no longer takes its node's word

Release 0.7.0 replaced this quorum by [three of four](keeper-quorum.md).

This replaces "What cannot be had" in `keeper-log.md`.

**Problem.** A restarted keeper counted once it held all that its running node had saved. If it had lost its disk, that
node could be an older copy which it had fenced, and both copies saved. It could also confirm an entry that a later
epoch had passed by. Both need only one lost disk and a cut in the network, so they were inside our assumptions. The
simulation had been told not to combine rival copies with that rule, and did not check what a watchtower shows.

**Options.**

| | safe | one keeper is dead, and later another restarts |
|---|---|---|
| The node's word | no | goes on |
| Always merge with both peers | yes | waits until the dead one is replaced |
| A new copy waits out a lease of the old one (not built) | if clocks run evenly | goes on if the restart is shorter than the lease, and every node restart waits that long |
| **Pledges** | yes | goes on |

A keeper that misses one peer pledges to the other that it will count for no epoch which that peer has not promised.
Every fencing then includes that peer, so its word is enough after a restart. What we lose is the case in which two keepers
stop before either can pledge. Three tests relied on it: two now wait for the pledge, and one starts both peers.

**Evidence.** The simulation now runs rival copies with lost disks, and requires every shown entry to end up saved.
100,000 seeds pass. With one rule taken out, of 40,000 seeds:

| without | seeds that fail |
|---|---|
| Needing a pledge to count on the node's word | 16 |
| Keeping the pledge | 1 |
| Taking no entries before the peers are heard | 19 |
| Catching up to all that the node has sent, and not only saved | 0; the rule rests on argument |

Each of those failures is an entry shown and dropped. The simulation never found two copies saving, so `PledgeTest` scripts it.

**What failed.** A returning keeper first counted before the pledges made in its absence were taken back, so that losing the
holder just then stopped a node's restart. And two restarted keepers waited for each other's pledges, in 156 of 40,000 seeds.
