# Proving what the ledger did

**The problem.** Blocks had no transactions, parent or signature. The log dropped each sender's signature once one replica had checked it, so even the
log could not show that a transfer was its payer's. [The manual](../docs/operator.md#checking-the-ledger) has the commands and figures. The options that lost were not built.

**What a block's hash covers.** The usual choice is the transactions that the block took. Here the queue is part of the state, and the rules decide
which items get in, and in what order. So a block covers all that was *offered* since the last, and the digest of its results. `verify` then runs the
ledger's own code, and checks the lanes, rations and windows with no second copy of any rule. A transaction is kept whole, with a bit for each dropped
item, since its signature covers them all.

**When the chain begins.** An edition would have left a ledger unproved until its operator acted. The chain changes no rule, so it begins with the
first log entry of the new kind, which every replica appends as it starts. Its root is the network and the height. A hash of the state would be
stronger, but would stop the ledger while gigabytes were hashed, and would tie the chain to one layout of the state for good.

**How replicas sign.**

| option | cost | why it lost or won |
|---|---|---|
| A round of signatures before a block is shown | One more round trip a block | It delays blocks. |
| Only the last block of an export | Nothing stored | A forger who makes the hashes fit is found only at the end, so no block can be named. |
| In each replica's next entry of the log | About 260 of an empty block's 354 bytes | Each already appends a probe before every block. But the last block is unsigned, and so is an old range to someone who knows only later replicas. |
| **The last two together** | | The stored signatures name the block. Today's majority vouches for the whole, and for the first state. |

Replicas sign with their TLS keys, because every member already pins those. New keys would have needed a new genesis or a way to hand them out.

I first planned that an export would ask for a signature on the record at an offset. A transaction can hold bytes that look like a record, so that would have let anyone
have a made-up hash signed. The replica finds the block by its height.

The signatures were also first planned for the file's end. A changed first state would then have shown as a wrong block, so they come first.

**Ranges.** A replay needs a state. Replicas keep one each time the stream has grown by 16 MiB, or by about four times the state if that is more. An
export starts at the one before its range. The exporter could replay up to the range and write a shorter file, but no replica could sign that state.

**What a node keeps.** Its last hash would cover all history, but a rewritten ledger would simply replace it. Every hash would be 1.3 GB a year. A node
overwrites a note only when the next block names it as its parent and it showed no status. Each note also has the hash of the statuses that the node
was sent, since a replica could send a true hash with false or missing statuses.

**Speed.** Every signature in the history must be good, so the replay assumes so while other threads check. That gave 48,000 signatures a second on
three cores. The replay itself is serial: 100,000 fast hand-offs with 400 signatures took 3.8 s.

**Tests.** `VerificationTest` has a history with every kind of item and answer, and fails if a new kind is missing from it. Its forger has the replicas'
keys, and makes every result and hash fit.
