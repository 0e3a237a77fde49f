# A keeper's disk: an append log with RocksDB behind it

**Problem.** Each keeper takes 60,000 record writes a second at peak, and many more while a book
opens. Its sync is on every update's path three times.

**Options.** `KeeperBench`, 8 nodes, 3 million records, one run each, load average 43 to 67 on 32 cores.

| | 20,000 updates a second | 100,000 offered | new records a second |
|---|---|---|---|
| Synced RocksDB batches (`alternatives/keeper/SyncedRocksKeeper.java`) | 0.99 cores, p99 31 ms | 78,000 done, p99 2,250 ms | 220,000 |
| Append log, RocksDB written behind | 0.65 cores, p99 18 ms | all done, p99 293 ms | 310,000 |

With synced batches every write enters the memtable before its reply. The log also gives what the
other side lacks: entries to catch up from, and a tail that can be dropped. It costs 1 GB of disk.

**Compaction.** `alternatives/keeper/CompactionCost.java`, shrunk 16 times so that compaction keeps
up; 313 MB live.

| | times each byte is written: filling, rewriting | most disk |
|---|---|---|
| Leveled (chosen) | 4.3, 4.3 | 399 MB |
| Universal, 30% size amplification | 4.5, 4.9 | 673 MB |
| Leveled, kind before account in the key (`alternatives/keeper/kind-first-keys.patch`) | 4.0, 4.3 | 390 MB |

I expected the last to halve the cost of rewrites, by keeping busy contracts apart from quiet leases.
It changed nothing. Direct I/O for compaction took 5.3 µs of CPU a rewrite against 7.8 at full size, but
it filled in 104 s against 61, with four runs sharing the disk. It is not used, and deserves a quiet run.

**What failed.** Under overload the first version ran out of its 768 MB heap. Each of 20 nodes could
send 16 MB ahead, write-behind was bounded in jobs and not in bytes, and every checkpoint copied every
unsaved tail. Now a node sends 2 MB beyond what is saved, 96 MB may wait for RocksDB, and a checkpoint
points at its tail in the log.

## The details in 0.7.0

A keeper votes for a node only once its records match their [seal](../keeper-log/src/main/java/org/keelrow/keeper/seal/package-info.java). If they differ, it goes on defending with them until it
has a proven copy. If the disk cannot keep up, saves slow down evenly. At the first failed write the keeper exits.
A keeper that set its files aside because reads failed takes its records back once they can be read. A node and its keepers reach only that node's log, and a
stranger can only ask for a place.
