# How replicas check each other

## The problem

Raft makes logs equal, but not states. With one old program and two new, balances differed by which replica
a node asked. With all three upgraded, the replay moved $60,000 that had been settled, and all three agreed.

## Options

- **The leader puts its digest into the next block's entry.** Clients have seen the block by then, and an odd leader
  would stop the two sound replicas. Not built.
- **Each replica appends its digest to the log.** That takes two more commits for each block, and does not cover answers between blocks. Not built.
- **Ask the others directly, and show nothing until a majority matches.** Chosen. The digest is a chain, so one
  question about the latest entry covers all before it, and rounds batch themselves under load.

Agreement among replicas cannot catch a replay that changed everywhere. So each replica also saves the last agreed digest in a small file,
before clients see that entry, and must reach it again. It is not synced: an upgrade does not cut the power, and an older
value only checks less. No agreement counts below that entry, or the changed replay could become a snapshot.

The whole state is hashed while its snapshot is written. That needs the same entry everywhere, so entries now ask for checkpoints.
A snapshot is kept only once a majority has its hash. Otherwise an odd leader could send its state to an empty replica, and the two would outvote the sound one.
The hash stays out of the chain, since a later release may write the same state in other bytes.

The chain needs a common start, and stored snapshots were at different entries. It starts at the first entry of format 2, which is also a
checkpoint and is compared before anything is served. So a fork from before is found. The price is that 0.4.0 cannot run beside this release.
Keeping the old format until the operator's upgrade would have allowed that, but with no check in the meantime and two ways of taking snapshots.

A replica that differs could simply exit. But after a full stop the other two need its vote, and nothing would be left to say why it is gone. Its log is sound, so it
goes on storing and voting.

## Cost

A follower used to learn of a commit from the next heartbeat, and the leader would now have waited up to 250 ms for its digest.
The leader therefore sends a heartbeat as soon as its last entry commits. That made followers much quicker than before.

One run of each, side by side on a 32-core machine whose load average rose from 25 to 60, so small differences mean nothing.

| | 0.4.0 | now |
|---|---|---|
| Median question on a quiet ledger, at the leader | 29 ms | 21 ms |
| The same at a follower | 272 ms | 17 ms |
| Median submission at a follower | 538 ms | 34 ms |
| 100,000 hand-offs until seen in blocks (`LedgerBench`, 20 followers) | 15.2 s | 16.5 s |
| CPU of the three replicas for that | 67 s | 67 s |
| Their CPU in 10 idle seconds just after starting | 2.9 s | 4.5 s |

SHA-256 took 120 to 230 ms for 100 MiB there. That is paid once for each snapshot, off the thread that makes blocks. We did not time a whole snapshot of that size.

## The details in 0.7.0

A node or keeper gets a *bookmark* in the ledger's history with each block, and shows it whenever it connects. A ledger that lacks that history is not
followed, however high it has grown and however long the follower was away. A node keeps its bookmark in `data/ledger-seen`. It also saves one at its
keepers with each block that concerns its parties or has a fixing.
