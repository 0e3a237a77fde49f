# The ledger's half of an exit

## The problem

In `short-exit.toml`, 390,000 fast hand-offs took six blocks, and the last pot was funded after 12 s. On a crowded machine, blocks also came up to 2 s late and
half empty, although the hubs had signed everything within 5 s.

## The roofline

A block carries 4.9 MB every 2 s. The hand-offs were 26 MB, or 5.3 blocks. Each sender's last place is half empty, and the claims' lane has its floor, which
adds about half a block. The last pot is funded after the wait for the first block, 2 s for each further one, and the time to make and send the last. So only
bytes can take off whole seconds, as long as the replicas keep up.

| form of a hand-off | bytes | blocks, with that half |
|---|---|---|
| With its whole terms | 66 | 5.8 |
| The same, leaving out what the item before it has | about 54 | 4.9 |
| **Without its parties, which follow from its channels** | about 53 | 4.7 |
| Both, with numbers packed by the bit | about 47 | 4.2 |

These are arithmetic, and only the third was built. The contract's address is 32 bytes, so no such form reaches four blocks. The third leaves items
independent of each other, and needs no new layout of a transaction. A party sends it only if its own directory expands it to exactly the lease's terms.
Otherwise a first end that named a wrong channel could make a hub hand off a lease that does not exist, and lose its bond.

The floor for CPU is about 3 µs a lease at each replica: one hash, one decoding, two encodings and a dozen misses of the cache.

## Where the time went

`FastExitBench` runs three new replicas and their client on 3 cores, with the JVM's default flags and no ahead-of-time cache. The cores are the limit there, so
only CPU counts. Cells are µs for a lease at one replica, from one profile each, with the short form.

| part | before | after | change |
|---|---|---|---|
| Joining the queue | 6.5 | 2.0 | A short hand-off is not judged again there, and a repeat is known by its bytes and not by a SHA-256. |
| Judging and applying, in the block | 7.2 | 7.0 | Paths come from an array, which saves about what decoding the queued item now costs. |
| Encoding the block, and its digest | 1.6 | 1.0 | One array for the block, and chains of ints for the accounts. |
| Postings, the archive and quotas | 0.9 | 0.7 | |
| **The thread that makes blocks** | **16.4** | **10.9** | |
| Admission | 2.3 | 1.8 | The same array. |
| The network | 2.0 | 2.3 | |
| The collector's workers | 4.2 | 5.0 | |
| The compiler, with the start's | 27 | 25 | |

Expanding paths, wherever that is done, fell from 4.3 to 0.8 µs. All three replicas together took 130 µs a lease with the long form, 139 with the short one
under the profiler, and 112 after these changes. Raft and the comparing of digests hardly show.

**Intake.** A replica appends one entry at a time, and each may wait for a whole block to be made. At 512 KB an entry, two followers then took in less than a block
holds. An entry may now be 2 MB, but only while the last was replicated quickly, since on a slow link such an entry would hold up heartbeats and answers. Its gain
was not measured alone, since on 3 cores the CPU is the limit.

**Quotas.** No honest exit meets the quota on unpaid transactions. Each new pot burns a fee, which earns 32 KiB, and the free 48 MiB are more than a sender's
share of the queue. `SenderQuotasTest` sends a whole exit from one account, with every transaction three times. That is a model, and not a drill.

## Wrong guesses

- I took the short form to be free. At first its four look-ups of channels were a quarter of the work of the thread that makes blocks.
- I suspected the archive and the digests. They are under a tenth of it.

## What is left

In `short-exit.toml` on 32 cores, a full block now funds 87,000 pots where it funded 76,000. The exit still took six blocks or more, since some were part empty.
Half of the bench's CPU is the compiler, and most of the rest runs in code that it has not reached yet. A block is judged on one thread, although decoding and hashing
could be done ahead on others.

## A month's end

After an exit, most traders have a few pots each, and a place served one sender. So `month-end-in-pots.toml` took about 135 blocks to pay 14,405 pots. The
ends also sign each repeat of a release anew, so the queue held three for each pot.

From edition 3, a place of payouts is filled up from other senders, in the order of their turns. In `LedgerAgeBench`, 400,000 releases from 30,000 senders
took 100 blocks, and now take 14. One run of the drill, on seven shared cores, paid all its pots in 22 blocks, against a goal of 20, with a clean audit. Each sender still pays the fee, since its quota rests on that.

The queue holds one release for each lease *and sender*. With one for each lease, an end with almost no weight could keep its own release waiting, and so
shut out the other's.
