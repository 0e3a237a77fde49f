# Damage is mended by a restart with an empty disk

**Problem.** After one flipped bit in a table, a keeper counted, crashed at the read that mattered, and crashed again after each restart.

**Finding it.** RocksDB's `verifyChecksum` reads whole files at full speed and cannot be stopped, and a keeper's merged files reach gigabytes. The scrubber iterates instead,
in slices of 10 ms, and rests 49 times as long as each took. A pace in time, not bytes, needs no setting for the disk's speed. Iterating does not read index blocks, which a running
database has in memory, so each table is also opened afresh. The keeper's own log is checked up to where it is known to have been synced. The effect on latency at full size was not measured.

**Mending it.** Fetching only the damaged range from a peer would keep the keeper counting, but needs a new request and a proof for a range. It was not built. An empty disk is a case that the
protocol and its simulation already cover, so the process leaves a note, stops, and sets its files aside at the next start. That also handles damage met by any thread, or at the start itself.

**Why nothing is deleted.** The first design deleted the old files once the keeper had caught up. If all three keepers were damaged while their node was down, they would "catch up" with each other's empty
logs and delete the last copies. The price is room for two copies until the operator removes one.

## The details in 0.7.0

At each start, keepers and nodes also compare their records with the signed digest. A failed read or write stops the process too, but its files stay
in use if they can all be read at the next start.
