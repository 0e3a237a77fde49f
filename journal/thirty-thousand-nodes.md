# A whole market at the ledger

## The problem

Each node and keeper stayed connected to every replica, and followed on one more connection. A replica held 16,384, so about 10,900 processes fitted.
Past that a newcomer evicted a member, which dialled again within 20 ms. Each start also took the whole directory, at 28 a second for 30,000 accounts.

## Connections

A node or keeper now holds one connection, and dials a second when it has something to send. A full replica refuses the newcomer. It first closes a
second connection that is idle, and a stranger makes way for a listed node. Keepers are not listed, so they count as strangers.

I first did this on every network, and `NameOutageTest` failed. A keeper had never dialled one replica, and so had no address for it when names failed.
It also no longer reported a dead replica. So a small network's replicas now let their followers stay connected to all, as before. On a large one, a
process dials each named replica once.

After a restart everybody dials at once. A limit on handshakes in flight would let a few slow peers hold every place, and leaving the crowd in the
kernel's backlog would make replicas queue behind it. So a replica takes 500 a second for each thread, and closes the rest before TLS. Clients back off
at random, to an eighth of the age at which a view is stale. For the same reason, a new leader sends its followers away at 100 a second.

## The directory

| option | verdict |
|---|---|
| A node follows only the hubs and its own peers, and looks others up | Not built. A party reads the directory without waiting, in dozens of places, and takes a missing entry for a party that does not exist. A late look-up would be a wrong refusal. |
| The replica sends what has changed since a height | It would need that history across its own restarts, and the node would have to trust its old file. |
| Pages that are named by their hashes, and cut where their content says | Chosen. The replica keeps nothing, and an old or damaged copy costs only bytes. |

So a node still *holds* the whole directory, and takes it whole at its first start. That is 3.9 MB for 30,000 accounts with a channel each. Later it
names its pages, at 8 bytes for about 32 statuses, and is sent those that differ. The replica also built the list of public statuses under the ledger's
lock for each follower, and now does so once a block.

## Measured

`CrowdBench` runs real replicas, and clients that each have their own identity, address and connections. These are single runs with three replicas, in
which the replicas and all the clients shared 3 cores. I measured the changes only together.

| clients | all current after the leader is killed | after all replicas are killed and started | longest gap between 2 s blocks after that start |
|---|---|---|---|
| 3,100 | 2.0 s | 23 s | 2.08 s |
| 6,200 | 3.0 s | 58 s | 2.15 s |

The replicas' own starts take over half of that. At 6,200 the cores were full, and while clients were starting, some views grew 74 s old. A profile
put most of the clients' time in decoding directories and collecting that garbage. A run of 4,100 with few directories to read showed such views too,
and I did not find out why. At 3,100 the oldest was 12 s.

## An idle node

This is a node with one party in a directory of 30,000 accounts, with `join`'s heap and no start-up cache. Each is one run, over 30 s.

| | resident | of a core, without the compilers | wake-ups of its network thread |
|---|---|---|---|
| Before, 25 s after its start | 315 MB | 3.6% | 119 a second |
| After, 150 s after its start | 286 MB | 2.1% | 27 a second |

The CPU came from a tick of 10 ms, which now slows to 250 ms after ten seconds with no save. The memory came from a young generation of 24 MB in place of
64, and from letting go of the genesis. The aim was 1% of a core, and that is missed. A cold wake-up costs about half a millisecond here, and most that
remain are the log's ticks and its questions to keepers. Failure detection counts those, so I left them.

## What is left

A node is still sent its finished leases at each start, and the replica looks in every segment for them. A restart of the ledger sends none.

## The details in 0.7.0

Nodes and keepers reach the ledger through `LedgerClient`, whose Javadoc is the reference. A program that trades uses [the node's API](../docs/programs.md) instead.

A client gets a snapshot and then every block, and fails over between replicas by itself. It keeps probing the ledger's height through a majority, so
blocks that waited in a buffer or came from a cut-off replica never look fresh. A view also ages while its machine is suspended.
A receipt means that a submission is in the replicated queue, and not
that it is in a block. A client holds at most 64 MiB, or a sixteenth of its heap, of each of three kinds of submission.
[The package's comment](../ledger/src/main/java/org/keelrow/ledger/package-info.java) has a replica's limits.

On a large network, a node or keeper holds one connection, to a replica that does not lead, and dials a second when it submits. A node keeps the
directory in `data/directory`, and is sent only the pages of it that have changed. For 30,000 nodes, run five replicas, each with two cores, 1 GB of heap
and a limit of 20,000 open files or more. `CrowdBench` [tries that](thirty-thousand-nodes.md) on one large machine:

    mvn -pl system -am verify -Dtest=CrowdBench -Dtest.flags=
