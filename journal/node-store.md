# The node's own disk

**Problem.** A node reads a contract's record for each update and writes it once or twice. The budget for an
update is 300 µs of CPU in all processes, and 1.5 million contracts do not fit the heaps.

**Choice.** "Saved" already means synced at two keepers, so the node's RocksDB is only a cache and is never synced.
It stores a watermark in the same atomic batch as the records, and the keepers send what follows it. Saved writes
wait on the heap for up to 250 ms, so a record that is rewritten in that time costs RocksDB one put.

We kept RocksDB's write-ahead log. Without it a killed node falls back to its last flushed memtable, which on a
quiet node can be older than what the keepers can replay, and that means a full copy. This was argued, not measured.

**Settings.** One process loaded 300,000 records of 350 bytes and 300,000 of 700, then read and rewrote the small
ones at random 1.5 million times, in batches of 5,000. Process CPU for a read and rewrite, compaction included; one
run each, side by side on a busy machine:

| setting | all, µs | the read | the put | files, MB |
|---|---|---|---|---|
| 16 MB block cache | 22.9 | 13.1 | 4.7 | 468 |
| reads do not fill the cache | 19.5 | 10.1 | 4.3 | 468 |
| and batches sorted | 18.7 | 10.3 | 3.7 | 468 |
| and compaction at 8 level-0 files, not 4 | 17.0 | 10.1 | 3.6 | 563 |
| or universal compaction | 17.9 | 10.1 | 3.8 | 486 |

In a later pair, no block cache at all took 14.7 µs against 15.6 for one that is not filled. We took no cache and
sorted batches. The lazier compactions save under 2 µs and cost disk, of which there is little to spare.

**Wrong guess.** We expected compaction to be the main cost. It is a quarter or less; the read is over half. Keys
are hashes, so a cached block holds nothing else that is hot, and filling the cache only costs time.

## Contracts' records stay on the heap

With the whole book open, the two reads of an update were 14% of a trader's process at 20,000 a second (32 µs each, cold), and
10% at its limit. All its contracts' records come to under 400 MB, while its heap was three quarters garbage.

A map of byte arrays would promote a new object for every update and fill the old generation in minutes, so we did not try one.
`HotRecords` keeps them in large arrays instead, in up to a quarter of the heap, and is filled only by writes, so it has no race with a read.
The reads are now about 1% of the process. On a book of 500,000, 100,000 updates a second no longer fell behind.

The first version gave each record the next multiple of 128 bytes. Nearly all then outgrew their place with their first marks, the
cache overflowed at full size, and a fixing took as long as before. Places are now multiples of 256 bytes, and vacant ones are reused.
The read that is left, of a mark's request id, finds nothing and takes 2 to 5%.

## Request ids that are not there

We had put that read at 2 to 5%. A profiler that also sees native code gave 11% of the crews' time at 20,000 updates a second on the
full book: the key is sought in each memtable and in about ten files, and each filter is a cache miss.

| option | result |
|---|---|
| Skip the read on a first try | Not safe: a first try can arrive after its repeat, or reuse an id. |
| A column family for requests | On paper: fewer files, but still a native call, and a new format. |
| An exact set of ids on the heap | On paper: 16 bytes an id, with no bound. |
| **A Bloom filter of at most 30 MB (`RequestFilter`)** | The read is gone from the profile. |

The thread that writes the disk also fills the filter, a little after each write, so there is no race and a start reads nothing more.

**The gain is not shown.** Three alternating runs on a book of 400,000 gave 8.0 cores at 20,000 a second, against 8.4 for 0.3.0, which is within that build's spread of 1.0.
The quietest pair differed by 0.04. At 60,000 a second p99 was 42 to 46 ms, against 51, 69 and 1,510. The first 20 s were worse in all three pairs, 37 ms against 30, perhaps
while the filter fills. Other changes lay between the two builds, and the full book, which has more files, was not compared.

## Leases, channels and their hashes stay too

In a full-size exit, reads from RocksDB were 7% of a traders' process and 10% of a hubs'. Leases had a 32nd of the heap, though a hub holds no contracts
and left their quarter unused. Sealing read many of them a second time, only to seal the old value again for the digest. The filter of keys was another
3% at traders, two thirds of it in refilling.

- Leases get the room that contracts leave, up to a sixth of the heap. Channels and parties' own records have a small pool of their own.
- A full pool forgets one chunk of 64 KB, where it forgot everything.
- The store keeps each record's hash for the digest beside it, for 32 bytes. That replaces the sealer's 32,768 remembered objects, which the collector copied.
- The filter has all of a key's bits in one word, and starts at a size that follows the heap.
- Recent writes are in one map with chains by account. There was a map for each account, and nearly every write made a new one.

`StoreBench` gives one node 210,000 contracts, with the servers' flags and a heap of 1,540 MB. These are µs of process CPU, from one run each on a busy
machine. The five changes were timed together.

| | before | after |
|---|---|---|
| One end of an open, which is ten writes | 123 | 106 |
| A contract, read and rewritten, in four rounds | 18.5 to 25.5 | 16.3 to 21.2 |
| A lease, read | 13.2 | 2.5 |
| A lease, read and rewritten | 34.9 | 18.0 |

The price is about 150 MB more of old generation in such a node. On the full book contracts take most of a traders' pool, so its leases gain less.
We first tried RocksDB's own options. Without LZ4, or with blocks of 2 KB, a read was within the noise. Mapped files saved a quarter, and would count as the
process's memory. Of what is left, the JDK's AES key schedule for the digest is 7%, and avoiding it would change every stored seal.

## The details in 0.7.0

### Starting

Every start is the same, whether the disk is current, old or empty.

1. **Restoring.** The node checks its live records against their digest, and [stands by](../docs/concepts.md#nodes-keepers-standbys-and-replicas) while another copy serves. It then has its [keepers](../docs/internals/architecture.md#the-keepers-log) shut out any older copy of it. It
   fetches what its disk lacks, or refills them if they have lost what it had when it stopped in good order.
2. **Loading.** It takes a snapshot from the ledger, and each party reads its records.
3. **Serving.** It accepts commands and *mail*, which is other parties' messages. Until then a command is pending, with `NOT_READY`.
   Any [history](../docs/internals/architecture.md#history) that its disk lacks comes in the background.

A start that is still restoring after a second answers disputes meanwhile, from what its own disk holds.
A party signs nothing while its view of the ledger may be more than 20 s old, which is a third of a dispute window.

The `data` folder is a cache for as long as the node has its `party.keys` and a keeper has its records. Those in `data` are not synced. After a power cut it keeps the writes up to the first that was lost, and its keepers give back the rest. As a last check, the node notes in the background in `data/last-save` how far it has saved, and never starts from less. If it is damaged, the
node [mends it](../docs/runbook.md#files-are-damaged) from its keepers.

Set `threads` to the number of cores that the node may use. When it starts, it divides its parties among that many *shards*, evenly by their number
and by the money in their channels. A shard is one [engine](engine.md#the-details-in-070), which one thread runs at a time. Spare threads sleep, check the signatures
of mail that waits, or seal a busy shard's records, so a setting that is too high costs little.

The node keeps contracts' records in up to a quarter of its heap, at about 650 bytes each. Leases get the room that those leave, up to a sixth of the
heap, which spares an exit most of its reads. On a machine with one core the node starts first, and its keeper follows within 15 s.

A node lets in only identities that the ledger lists for some party, and takes a party's mail only from that party's identity. Two nodes share one
connection, unless the one that dials has a `proxy`.
A dead peer is noticed within about 8 s of traffic to it, and parties repeat whatever was lost. A quiet connection between nodes carries only TCP's
keep-alives, every 20 s, and is closed after five minutes. So a node with a thousand peers does no work for the idle ones. [Bounds](../docs/reference/bounds.md) has the
limits on connections and queues.
