# Where the disk's bytes go, and which of them can be spared

**Problem.** In the full market's exit the disk wrote 1 GB a second, keepers held their nodes back for seconds, and 53,000 updates took over 30 s.
The goals are 3.3 KB of writes for an update, 35 KB for an open and 15 KB for a repaid lease. We [suspected sealing](exit-costs.md#at-full-size).

## What was written

Each kind of file has its own thread, so `write_bytes` by thread divides the bytes (`drill/measure`). These are for 300,000 contracts, of which 150,000 crossed the hub that died, and even updates.
One run each, on a machine with a load of about 50. The last figures also have the [exit's](exit-costs.md), the ledger's and the group commit's changes, which explain most of a lease's fall. They are from before channels had a family of their own.

| KB: 0.4.0, with sealing, now | an open | an update | a repaid lease (no run of 0.4.0) |
|---|---|---|---|
| Three keepers' logs | 86\*, 57, 51 | 11.8\*, 5.7, 4.7 | 19, 9.9 |
| Their sorted files | 18, 21, 17 | 2.1, 2.4, 1.9 | 16, 5.2 |
| Their merges | 15, 25, 0 | 3.8, 0, 1.1 | 6, 1.5 |
| Nodes' caches | 16, 17, 16 | 1.5, 1.5, 1.5 | 18, 7.6 |
| The ledger | 4, 11, 0.2 | 0.6, 1.3, 0 | 11, 0.4 |
| In all | 139\*, 131, 85 | 19.8\*, 10.8, 9.3 | 71, 25 |

\* The kernel [overcharges](exit-costs.md#disk) that release's log. A keeper that has restarted is still overcharged, probably because its replay caches the log in large pieces.

A merge falls in the phase that sets it off, so these understate updates, and count some of the nodes' merges for them under the exit.

With 750,000 contracts an open was 93 KB, again with no merges at keepers. The exit of 200,000 leases beside 20,000 updates a second then wrote 264 MB a second, of which keepers' merges were 15.
The disk, which other work shared, counted 284. **The full market was not run again.**

## Roofline

A record goes to three keepers' logs and one node's, and the last value of each must be stored once more at all four. By a keeper's log:

| | writes | bytes in one log | in three logs | with the node's log, and what stays stored once at all four | goal |
|---|---|---|---|---|---|
| An update | 3 of a contract, 475 B each | 1.4 KB | 4.3 KB | 5.2 KB | 3.3 KB |
| An open | 14 of channels, 17 of leases, 6 of contracts and 6 others | 14 KB | 42 KB | 60 KB | 35 KB |
| A repaid lease, now | 4.6 of channels, and events | 3.3 KB | 10 KB | 14 KB | 15 KB |

**So no store can reach the goals for an update or an open.** The logs alone are over them, and only fewer or smaller writes by the party can change that. Each sync also writes its last page again, which was 0.5 to 1.2 KB an update.
Of a contract's 475 bytes an update changes about 190: two signatures, and a few numbers. Deflate with the key and answer as its dictionary saved a tenth of a record, nearly all of it the address, which is in the key too.

## Options at a keeper

`DiskBench` gives one keeper the full market's writes, as fast as it takes them, on a file system in memory. These are its bytes besides the log, for an open, an update, a lease that is rewritten
at four parties, and a renewal. The log's are 14.8, 1.56, 4.3 and 4.8 KB. A merge can fall in the phase after the one that caused it, so read a row as a whole. Each row was run once.

| KB: sorted files + merges | open | update | lease | renewal |
|---|---|---|---|---|
| *At an eighth of the size* | | | | |
| Before: RocksDB's universal merges, stages of 64 MB | 6.4 + 6.5 | 0.95 + 0.90 | 3.7 + 2.9 | 2.2 + 1.8 |
| The same with RocksDB's blob files | 6.4 + 5.2 | 0.95 + 0.66 | 3.6 + 2.1 | 2.2 + 1.6 |
| Merges only for room, or at 48 files | 6.3 + 4.5 | 0.94 + 0.55 | 3.7 + 2.0 | 2.2 + 2.4 |
| And a stage uses outgrown places again | 6.1 + 3.2 | 0.94 + 0.56 | 3.7 + 2.3 | 2.2 + 2.3 |
| And stages of 128 MB | 5.5 + 1.3 | 0.94 + 0.44 | 3.5 + 2.2 | 2.2 + 1.1 |
| Stages of 400 MB, which no heap has | 4.7 + 0 | 0.82 + 0.16 | 3.3 + 2.0 | 2.2 + 0.3 |
| *At full size* | | | | |
| Before | 6.2 + 6.0 | 0.93 + 0.71 | 3.6 + 2.5 | 2.2 + 1.9 |
| Those changes, with two stages for three, and 64 files | 5.5 + 0.8 | 0.91 + 0.52 | 3.4 + 1.5 | 2.3 + 1.0 |
| **Chosen**: and a family for channels | 5.5 + 1.0 | 0.91 + 0.43 | 3.4 + 1.2 | 2.2 + 0.9 |
| The log as the store, counted and not built (`alternatives/keeper/LogAsStore.java`) | 3.8 | 0.57 | 2.5 | 3.2 |

At full size the longest save, with the keeper flat out, fell from 1,805 ms to 153. The stage that fills now keeps in step with the one being written, where it used to run free and then wait for a whole one.
The CPU of files and merges fell from 58 to 36 µs an open, and stayed at 6.7 an update. A watchtower's look-up took 26 to 44 µs, against 15 to 52 at a quarter of the size before.

The book's folder was 7.6 GB before, and 7.1 with the lazier merges. The run of 750,000 contracts then pointed to 34 GB for all processes, since old values of channels waited for a merge of all contracts.
With a family for channels it is 6.1, and LZ4 takes 15% off a node's oldest files. That makes about 28 GB, by adding up. Rewrites let a keeper's folder grow again, to 11.5 GB in the bench, as they did before.

Merges ran at 128 MB a second whenever any was due, and at all three keepers at once, since they hold the same records. They now start at 32 and hurry only when they fall behind.

**Why the log is not the store.** With a free index it would save a further 13% of a keeper's bytes for an open, 27% for an update, 24% for such a lease and nothing for a renewal. It reaches no goal that is missed now.
Three quarters of an open's log is soon out of date, so what stays is copied once in any design. The index would take about 200 MB for the market's contracts and leases, and events, which are kept for 90 days, would still
need RocksDB. It is the next step if updates' bytes matter more than a second store's risks.

## At a node

A throwaway bench gave one node's cache a quarter of the traders' writes. Its log and new files were 6.0 KB over all phases for each contract, and its merges:

| | merges, KB | a read, µs | a seek, µs |
|---|---|---|---|
| **Leveled, as it is** | 4.5 | 10 to 13 | 34 to 77 |
| Universal, at 12 files | 3.4 | 11 to 12 | 33 to 55 |
| Universal, at 24 files | 2.1 | 8 to 19 | 85 to 198 |
| Universal, at 16 files of twice the size | 1.5 | 12 to 16 | 75 to 148 |

That is 2 to 6% of all bytes, paid for in reads or memory, so its merges stay as they are. Dropping RocksDB's log would save about 7%, on paper. A killed node would then need some 8 s more of its keepers' log, which holds 20 s at the peak, and otherwise a full copy.

Reads that found nothing were 3.1% of a hubs' process and 4.5% of a traders' while the book opened, mostly sealing's look-up of a new record. So `RequestFilter`, which was to be deleted, now knows every key (`KeyFilter`).

## Sealing

The salt was already an HMAC of the record, so it now serves as the tag and the counter's start too (SIV). That drops GCM's tag, a second HMAC and an AES key schedule: 19 bytes a record for 36, and 7.7 µs for 9.6 in `SealBench`.
ChaCha20 in place of AES for the digest needs no key schedule, and was slower, at 8.3. Sealing is now 6% of a traders' process in updates, of which reading and sealing the old value is 1.7, so we left that.

Not built: sealing the fixed part of a contract as a record of its own would take 28% off an update's bytes at keepers, and a patch against a stored base about 40%. Both make two records of one for restores, and the patch for the watchtower too. The first was [built later](update-costs.md#saving-what-changed).

**Wrong guesses.** Sealing was only part of it. At 300,000 contracts it made a keeper's folder 16% larger, but 0.4.0 too wrote 33 KB of files and merges for an open, against 46.
Our first count of old values was forgotten at each restart, so a keeper that restarted often would never have freed them.
The order of wrapped keys cannot have mattered: a universal merge takes whole files, whatever their keys.
