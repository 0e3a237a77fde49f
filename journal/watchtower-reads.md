# The watchtower's work must grow with disputes, not with writes

**Problem.** Its one thread was three quarters busy in a large exit. It also decoded every saved write while any dispute was
open, and when 32 MB of them waited it read every open dispute again. So overload gave it more to do.

**Choice.** Writes are filtered where they are staged, and only those that beat a dispute reach it. A dispute is read when its
window opens, 512 at a time on 24 threads, and those that end first go first.

**Options.** `ClaimFloodTest`: 11,000 claims a block, five records each, while the node writes as fast as it can. One run each, at
idle priority with a load average of 70 to 130, so the steps mean more than the times.

| | blocks | seconds a block | writes a second |
|---|---|---|---|
| Queue the keys of disputed writes, and read them back | 1 | 27 and 46, in two runs | 140,000 and 82,000 |
| Queue only writes that beat the dispute, with their values | 36 | 1.5 to 3.5 | 127,000 |
| **And skip a repeat once the ledger shows the answer** | 36 | 1.2 to 2.0 | 117,000 |

**Wrong guess.** We thought that a key just written would be cheap to read back. By then it was in a new file, and RocksDB drops
those from the page cache.

**Left.** Reads of new files wait for the disk. With a full-size book opening on the same disk, the second variant did not finish
its 36 blocks and its setup in 150 s.
