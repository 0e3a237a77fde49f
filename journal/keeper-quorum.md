# A quorum that rests on no one keeper

**Problem.** Until 0.6.0 a save took two keepers of three. Two such quorums can share just one keeper, which must then never forget or lie.
[Pledges](keeper-pledges.md), [idle pledges](idle-pledges.md), timed waits, a synced `last-save` and marker files propped that up, and
[five bugs](bugs/one-shared-keeper.md) stayed open. Two of them lost confirmed data, and no rule for three keepers could close the worse one.

| option | why not |
|---|---|
| Two of three, with the node's disk as a witness, as in 0.6.0 | A liar and a lost node's disk lose a save. Saves wait for the node's own sync. Its code is that release's. |
| Three of three | It is safe, but any absent keeper stops the node. A converted node runs so until it has a fourth. |
| Three of four, where a keeper votes as soon as it starts | The model loses a save with two old disks, or with a liar and one lost disk. |
| The same with catching up, but no sessions | The model loses a save with only one bad disk at a time. |
| **Three of four, with catching up and sessions** | Chosen. It takes a third more disk and traffic. |

## The rules

A quorum is the fewest keepers such that any two quorums share two: three of three or four, and four of five or six.

| rule | where |
|---|---|
| 1. An entry is saved once a quorum has synced it in the writer's own epoch. A query's roll call takes a quorum too. | `Writer` |
| 2. A start signs a higher epoch. A keeper syncs it, and confirms nothing more to a lower one. | `Acceptor` |
| 3. The start reads until it reaches the heads of a quorum that promised, and serves once its first entry is saved. | `Adoption` |
| 4. Only a current keeper votes, and none starts current. It must reach the heads and promises of a quorum of current keepers, counting itself unless it is blank, or of all the keepers if half are not blank. | `Acceptor` |
| 5. A keeper begins a new session before each answer under rule 4. Votes count together only if they answer requests sent after all their sessions began. | `Followers` |
| 6. What keepers can read holds only signatures that are already saved, so they may answer from unsaved entries. | the party |

## Why no save is lost

Logs are ordered by their last position, epoch first. Entries and epochs are signed, so a liar can withhold them or vote falsely, but make none.

**On good disks.** Take an entry saved in epoch *e*, and the first later epoch that adopts a log without it. The two quorums share two keepers, so an
honest one is in both. It confirmed the entry before it promised the later epoch, so the head that it gave was at least that entry. The adopted log
reached that head. It therefore ends in epoch *e* beyond the entry, or in an epoch between the two, which holds the entry since ours was the first not to.
Either way it holds the entry. An epoch counts votes only for its own entries, since an older entry on a quorum can still be passed by.

**On a bad disk.** A keeper may have forgotten votes and promises. The quorum that it catches up with shares two keepers with any quorum that it was in.
If it is blank, it is not one of the two, so one of them may lie. If its disk is old, it is one of them and the other must be honest. That is why a liar
and an old disk together are beyond the promise. In the other branch all answer and half have their files, and any half meets any quorum.

**Sessions.** That argument covers quorums that were complete when the keeper caught up. Suppose instead that K votes, loses its disk, and catches up
with A and B before they get the entry. They then vote, and the node has three votes for what two hold. Under rule 5, A's and B's votes come in new
sessions, so the node asks K again. The writer looks for *any* quorum whose answers are later than its own members' sessions. So a liar that changes its
session with every word only shuts itself out. It can also make its peers change theirs, which each allows [ever more seldom](bugs/catching-up.md).

**Changing keepers** is Raft's joint consensus. Each seal names the lists, and everyone obeys its own last entry. A list changes only after the entry
that named the one before is saved in the writer's epoch. So a start on an older list meets that entry, reads it, and then needs the newer list too.

**Reinstating.** Keepers that are mostly blank, or whose log has no list, cannot become current by themselves. A start then hears *all* of them, in
sessions that count together, and reaches their heads. It goes on if half have their files and one has its last save, which is rule 4 by proxy, or if its
`last-save` is *final*. Each keeper that it heard becomes current on holding the new epoch's first entry. That word is good on one connection only, so it
cannot reach a keeper that has restarted since. A final note is written by `join`, by a stop in good order and by `recover`, and is replaced before the
node serves. So beginning a log, refilling keepers and accepting a loss are one path.

No timer is part of this. The 2 s for a slow keeper, and `last-save`, only catch some faults that are beyond the promise.

## Smaller choices

- **The list is in every seal**, at about 200 bytes an entry, and not in a record. Any entry or copy then brings its list with it, under the same signature.
  It has addresses, so keepers need no edit of their configs when it changes.
- **A new keeper is no member until it is current.** The node's `Fence` names it to the others, so it needs no third kind of entry.
- **Sparing the slowest keeper went.** 0.6.0 sent the third keeper its entries in bunches, to save it syncs. Every keeper now gets every entry at once.
- **A keeper still does not check its own node's entries**, since that would take a signature's check for each. So whoever has the node's TLS identity
  can spoil the keepers' copies, as before, though no longer read them.
- **A slow link.** A download under 250 kB a second is given up, or a liar could hold a start for ever. Once two keepers have been that slow, the
  node's own link may be the cause, so all get four times as long, down to 4 kB a second.

## What was checked

`SimulationTest` runs the shipped `Start`, `Restore`, `Refill`, `Recovery`, `Writer`, `Acceptor`, `Replica` and `CatchUp`, with real sealing and
digests. It stands in for the disks, the network, the clock, the threads and ECDSA. A run has 25 s of faults: torn, old, lost and damaged disks, stalls,
partitions, up to three copies of the node, and a liar that knows every entry ever signed. Some runs change the list, begin from a converted log, or lose
any number of disks and need `recover`. Beside losses it checks that no quorum *could* start a node without a save, which fails much sooner.
Records of release 0.4 and files set aside are tested only on real keepers.

It found these in the first version of the code:

- A keeper stopped catching up at a reply with nothing new, and so never got past a long tail that it shared with a later log.
- A start moved a final note to the unsaved end that it had adopted. If that end was then lost, the node refused to start for no reason.
- A keeper with damaged records could not mend them while its node was away, if its peers had committed less than it had.

One failure was a limit and not a bug. A node on a backup from before its first start, whose config names three new keepers and a liar, begins a second
log. Nothing that it can reach knows of the first. Its disk, its config and every answer are those of a real first start, so no rule for keepers can tell
them apart. With any config, 7,500 runs that change the list had one such second log and 14 refused starts. With one honest holder in the config of a
disk that has no list they had neither, so the simulated operator sees to that much.

**Wrong guesses.** Random faults were expected to catch every mutant in `sim/quorum-mutations.toml`, and six of 21 survived 1,500 seeds. They needed
aimed faults: a partition at the moment of a change, votes that pass while fetches stall, an old copy that wakes among keepers that forgot its
successor, and a liar that misleads one keeper. A stop in good order was also taken to be enough for a refill, but an old backup carries that note too.
So if the keepers have only set their files aside, the note must be from after the node or its operator saw that.

Seeds 0 to 99,999 pass, in ten minutes on three cores, and all 21 mutants are caught by seed 929. A small exhaustive model, in which a liar is a free
vote, holds for four and six keepers. It was extended to lists of three and five, and to reinstating four keepers against one earlier save. Those eight
cases hold, in up to 435,808 states. Reinstating on the word of just one keeper with files loses a save, as it should. Changes of list, final notes and
`recover` are only simulated and argued.

## What it costs

`KeeperBench` was edited down to 2,000 updates a second, each three saves in a row, for 4 nodes with 20,000 records. The builds ran alternately, for 8 s
after as long a warm-up, with the first JIT tier only. All processes shared three cores and one disk, on a machine with a load average of 43 to 83.

| | p50 of an update, ms | p99, ms | cores of all keepers |
|---|---|---|---|
| 0.6.0, two of three | 31, 30, 23 | 64, 77, 68 | 0.89, 0.87, 0.83 |
| This design, three of three | 31, 29, 26 | 82, 80, 73 | 0.89, 0.91, 0.86 |
| This design, three of four | 48, 48, 37 | 147, 110, 86 | 1.08, 1.02, 1.06 |

So the fourth keeper took a fifth more of the keepers' CPU, and the median rose by half. The cores were four fifths busy, so part of that is probably
queueing for them. The benchmark's node has no disk, so it leaves out the sync of `last-save` that 0.6.0 waited for. At 20,000 updates a second all three
builds overloaded those cores, with medians of 122 to 404, 120 to 427 and 74 to 1,155 ms. Neither a quiet machine nor a whole network was timed.

The code was expected to shrink, and did not. The main code of `keeper-client` and `keeper` went from 10,927 lines to 11,647. Lists in the log,
reinstating, `recover` and the simulator's ports take more than pledges did.
