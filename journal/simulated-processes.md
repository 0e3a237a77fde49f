# Running the real processes under one seed

[The simulator](simulator.md) ran none of `node`, `keeper` and `ledger`, and most bugs that name a class were in those. The promise check and the drills
run them, but in real time, so a failure cannot be replayed. A kill there also loses no unsynced write, and no disk hangs.

## What the processes use

The keepers' quorum is pure, and has its own simulation. All that drives it is blocking code. In `keeper` 33 files read a clock, use threads or locks, or touch
files, and so do 21 in `keeper-log` and 13 in `ledger-client`. Starts, catch-ups, refills and scrubs are loops that wait. `Transport`, `Connection` and
`Link` are final classes on Netty, and the API and the replica add the threads of Armeria and Ratis. The only seams were `CatchUp.Disk`, `Start.Host` and
the quorum's ports, behind which the old simulations put stand-ins.

## The options

| option | changes to the product | what runs | against it |
|---|---|---|---|
| Four interfaces, for the clock, scheduler, network and disk, with each blocking loop made a state machine | Those 67 files, and the node's | What has been converted. Ratis, Armeria and `Transport` need stand-ins. | It rewrites the code that guards saved data, in order to test it. |
| The same interfaces, with blocking code on virtual threads | A parameter through most of those files | The same | The JDK's timed waits read the real clock, so each would need a wrapper too. |
| **An agent that binds the JDK's own clock, threads, sockets and files** | None | Every process from its `main`, with both judges | It depends on private methods of the JDK and of four libraries. |

Only the last was built. The interfaces would have been better in three ways. They would show in the code who uses time or a disk. They would need
no knowledge of the JDK's insides. And a run with no API, Raft or class loading would be perhaps a hundred times cheaper, which a search of 100,000 seeds
needs. The agent won because it needed no stand-in for any of the product, and no new workload or judge: `ProcessBuilder.start` is bound too, so
`keelrow check` and `keelrow drill` run as they are. It does not stand in the way of the interfaces.

A method that it binds and cannot find stops the run, so a new JDK or library fails loudly.

## What it took to get one history

Each of these made two runs of a seed differ, or was seen to be able to. They were found by comparing traces of runs with and without the optimising compiler.

| source | what is done |
|---|---|
| The JVM wakes a virtual thread that waits for a monitor from a real thread. | After each step the carrier waits for that thread, and does the waking itself. |
| The native ECDSA draws its own nonces, and its signatures vary in length. The first stand-in covered the keepers' seals, and missed the replicas' attestations. | The stand-in is at `Signature.getInstance`. |
| The signature library has a thread that the collector wakes. The JDK's single-thread executor is shut down by the collector. | No simulated thread hears from the collector. |
| The collector's threads take monitors in `java.lang.ref`. | A step that meets one waits, and goes on as the same step. |
| Identity hashes, and the order of `Set.of` | All hashes are equal, and the order comes from the seed. |
| RocksDB's handle of a family hashes a native address. A keeper's map of them decided which write first met a flipped bit. The first guess blamed RocksDB's threads. | The hash is the family's number. |
| The order of a folder's files, their times, and RocksDB's own threads | Listings are sorted, times are simulated, and its background work is awaited. |

Before the handle's hash was found, a promise check of 852,935 steps gave the same trace, byte for byte, under both compilers, in two folders and at a load average of 340 on 32 cores.
That hash showed only in a longer run, so there may be more such sources. `-Dworld.trace` shows the first step at which two runs differ.

## Wrong guesses

- **The JDK's TLS would do**, with seeded random numbers. A run that never got past its start was sampled in a handshake, and the stand-in replaced it. The cause
  of that stall was in fact Armeria's resolver or Netty's check of a stack trace, so what the stand-in saves by itself was not measured.
- **A library's static thread can belong to the harness.** Armeria starts a server's threads from one, so a killed node's API lived on, and read a closed RocksDB.
- **A node may lose power at any time.** The check empties all keepers and recovers each node from its own disk. With a loss of power on top, confirmed
  updates were lost in both seeds that met it. That is beyond the promises, since a node's disk is a cache that is not synced at each save.
- **The clock may stand still within a step.** Two tries of a request then had one time, and the judge took the wrong one for the last.
- **`-XX:-DoJVMTIVirtualThreadTransitions` would be a free gain.** With it and two other flags, `Object.wait` held the carrier for ever.

## What it finds

`sim/world-mutations.toml` takes out the fix of [swamp-3](bugs/swamp-3.md), so that a keeper follows every status. The fifth drill, seed 10, then fails: three stale
claims stand, and an honest hub loses $1.5 million. With the fix that seed passes. The drills are drawn at random, but from ingredients that were chosen
knowing that bug: a dead hub, an exit, cheats and thin lines.

A second mutation, a keeper that confirms an entry before it has synced it, survived the two checks that were run on it. A loss needs most keepers and the node's
disk to fail within one sync, and the product bears much of that.

So the simulator now looks at the keeper itself. `Votes` notes the last entry that each has confirmed, and fails the run if it starts without that entry on a disk that nobody has spoilt.
A keeper's disk also stops 100 ms before it loses power, so that a sync is usually under way. Twelve drills still missed the mutation, since few of them kill a keeper. The second promise check, seed 3, catches it: a keeper had confirmed entry 633, and started with 632.

In today's code it has found no bug, in about 30 drills and 8 checks. That is far too few to mean much. On one busy core with the quick compiler, a drill
takes about 40 s, and a check with 30 s of faults about 150 s.
