# gadfly-6: one member could fill the heaps of all its keepers

**Found by** a model that tested 0.9.0 on real processes. With 120 connections to each, it froze or killed all four. They still answered a stale claim in time, in three runs of three.

**How it showed again.** A new mock sent probes on 120 connections to each keeper. Most of another node's saves then failed, or took over 10 s.

**Cause.** A keeper's thread reads every socket that is ready before it runs a task, and each can bring 1 MB. `Requests.onFrame` decoded all of that and queued it as tasks, at up to 16 times its size.
The replies waited for the round's sync, and no budget counted either. A connection that had been refused still had the rest of its frames handled.

**Fix.** Nothing that a peer sends waits uncounted.

- A frame is handled as it is read, since the thread is the same. A round with 4,096 replies syncs at once, and sent replies count in the peers' budget.
- `FairReads` gives a peer 1 MB of a pass over the sockets, on all its connections together.
- A fetch is admitted before it is planned, and a peer may have six that wait.
- At every port, a connection that is being closed delivers no further frame. A node's and a replica's ports had that fault too. They queue nothing uncounted.

| option, not built | why not |
|---|---|
| A limit on a peer's connections | A thief with only the node's TLS identity could take them all, or close the node's own. |
| `FairReads` at every port | Identities cost nothing at a node or a replica, and on one machine all peers share an address. |

**The leads on guests.** A log's readers may now leave eight copies unfinished in all, where 72 could each leave two. **The lead on downloads is open.** By reading, each of three can hold
49 MB of entries that wait for a copy, and about five parts of up to 17 MB. That fits the usual heap of 768 MB, and may not fit one of 384. We counted those entries in the log's room for
unsaved ones, and undid that: `KeeperServerTest` has an honest keeper that needs 40 MB of them to catch up.

**Tests.** `SmallHeapTest.aMemberWithManyConnectionsCannotFillTheHeap`, `FairReadsTest`, `FrameReaderTest.framesThatWereReadAlreadyCostNothingOnceTheHandlerHasClosed`
and `BoundsTest.andAllTheReadersThatANodeNamesOnlyEight`.
Under the mock's probes, with the whole network on three busy cores, half of the other node's saves took 0.13 s and the slowest 2.7 s.
