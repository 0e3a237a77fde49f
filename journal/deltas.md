# Deltas: what an update need not write

**Problem.** An update wrote its contract whole four times, which was 1.8 KB in each of four keepers' logs, and about 10 KB on all disks. The goals were
3 KB, 7 cores for 20,000 updates a second, a fixing of 1.5 million marks in 15 s, and a fifth less memory.

**Result.** Keepers' logs fell by a third, and the CPU of a mark by about a tenth, which is near the noise. Memory is unchanged. **None of those goals is shown
to be met**, and nothing here ran at full size.

## Where the bytes are

These are for a forward with a few marks behind it, counted from the layouts.

| a contract's record at a keeper | bytes |
|---|---|
| Its key, two lengths and the seal's tag | 62 |
| The answer, which keepers must read: two signatures, the lease, the state and two numbers | 190 |
| Its last steps, for repeats: 11 bytes for each, and as much again for one's own | 10 to 175 |
| All else | about 60 |

So **two thirds of a record is its key and a new answer**, and no difference from the old one can be much smaller. The waste was elsewhere. Two of the four
writes show keepers nothing new: the proposal, and the acceptor's sealed save. They were also the largest, and each is replaced within moments.

## The designs

| design | what it stores |
|---|---|
| **Deltas**, chosen | Those two writes go as [differences from the stored record](../node/src/main/java/org/keelrow/node/store/package-info.java). The write that ends the round is the checkpoint. |
| Small rows, [built on top of that](alternatives/small-rows.patch) | The record is its answer, and how the rest differs from a template that lies with the terms. The template is rewritten when that passes 100 bytes. |
| A long journal, counted and **not built** | New answers go in shared pages too, where keepers index them. Records are written whole only at checkpoints. |

The builds ran in turn, three times each with a new seed, on nine virtual cores of a crowded AMD EPYC. The market had 20 hubs, 3,000 traders and 30,000
contracts, and each run had three timed fixings. These runs were not audited. CPU is that of all processes less their compilers, as a median with its range.

| for each update | whole records | **deltas** | and small rows |
|---|---|---|---|
| Four keepers' logs in a fixing, KB | 6.9 to 7.2 | **4.6 to 4.7** | 4.4 to 4.6 |
| The same at 8,000 even updates a second | 8.6 to 9.1 | **6.0 to 6.7** | 6.1 to 6.4 |
| The same with uneven traffic | 8.3 to 8.8 | **5.8 to 6.7** | 6.1, in two runs |
| Records that stay, by the nodes' own logs, KB | 0.77 | 0.73 | 0.68 |
| CPU in a fixing, µs | 437 (378 to 557) | 391 (356 to 543) | 399 (358 to 488) |
| CPU at 8,000 even updates a second, µs | 647 (610 to 654) | 647 (636 to 732) | 647 (602 to 675) |
| Their p50, ms | 14.3 (13.3 to 16.4) | 15.6 (12.3 to 18.2) | 14.6 (12.6 to 15.4) |

The last two columns also have the first three [changes to the CPU](#the-cpu). Below saturation each sync writes its last page again, which is the
1.5 KB between the first two rows.

So small a book hides the sorted files, where at full size each record that stays is written again by four keepers and twice by its node. The next table
adds those by arithmetic, and leaves out merges.

| at full size | whole records | **deltas** | and small rows | long journal |
|---|---|---|---|---|
| KB written for an update | 11.6 | **9.1** | 8.6 | 4.1, and 7.5 for each checkpoint of both ends |
| The same with a checkpoint every second update, or every fourth | | | | 7.9, or 6.0 |
| Disk that stays | | the same | 0.1 KB more for each end, 5 times | 5 GB more, or 10 |
| Memory | | what is in flight, up to 1/64 of the heap | a fifth more in the node's pool of contracts | an index of 3 million answers at each keeper, and every changed contract held at its node |
| A restart | | one more save, if it finds any | the same | A node replays 1.5 or 3 million deltas. A keeper defends nothing until it has read 1 or 2 GB. |
| What keepers must know | | nothing | nothing | pages, their index, and keys that open a page later |

**Why not rows.** They spare a twentieth of the bytes. For that the terms stop being fixed, so a reader on another thread can join an old half to a new one
and must try again. Their CPU is no better.

**Why not the long journal.** It alone could come near the goal, and it would let a fixing put its checkpoints off. But on even traffic it gains only as far as the
journal outgrows the book, and it pays in room, memory and restarts, which are goals too. Its figures already assume that showing a version costs nothing, by
sending a page's key in a later entry. It is the next step if written bytes come to matter more than those.

**The floor.** Four keepers must each log two signatures, a state and a short name for each end, which is 1.4 KB. The rest of 3 KB would have to hold both
passing writes, the node's copy and all checkpoints. We know of no design that fits and still has keepers defend every confirmed version.

## How deltas are kept simple

| question | choice | why |
|---|---|---|
| Who knows of them? | Only the node's store | Pages are ordinary records. So the digest, copies, and all that guards against a lying keeper or an old disk stay as they were, and so does every old log. |
| Against what? | The stored record, and not the last delta | A record has one delta at most, so their order never matters. |
| One page for what? | An entry, and not a batch | A batch often has two or three writes, and a record costs about 60 bytes and 5 µs. |
| How does a start know that one has ended? | A table of those that hold | A record can return to its base byte for byte, so a hash of the base would not do. With marks of ending in later pages, one straggler would keep them all. |
| Which writes? | Those that a party calls passing | See below. |
| Who folds a straggler? | The thread that commits, under that key's lock | It needs no timer, and stops no shard. |

An open gains too, since half of its 15 writes of channels are passing. Counted over 6,400 opens, they now take 220 bytes each, and an open 15.4 KB in one log.
We tried taking every write with an unchanged answer for passing. That saved 3.5% on leases and nothing on contracts, where two writes an open then had to be folded.

**Mutations.** `sim/world` finds a start that ignores its deltas at its first seed. A takeover that does not tell its head start of the folds survived four
seeds, so that rule has a scripted test, as the other five have.

## The CPU

These are µs for each mark, from one profile of warm fixings with deltas. The profile is as flat as [before](party-costs.md).

| part | µs |
|---|---|
| Two signatures and two checks | 128 |
| The contract machine, with its decoding and encoding | 50 |
| The engine, with admission | 35 |
| Sealing and deltas | 26 |
| The node's store | 14 |
| The node's sockets; its API | 25; 18 |
| Keepers | 38 |

| change | its own gain |
|---|---|
| Deltas | In the node, none: they take 12 µs, and spare about as much in sealing and storing. Keepers fell from 48 µs to 36, in one pair of runs. |
| Replies leave together when a shard's turn ends | The API's thread fell from 36 µs to 32 at 10,000 a second, in one pair. It is within the noise. |
| Admission reads a contract's terms, and does not load it | About 1 µs in a fixing, where each contract was loaded twice |
| The pool of records has one table, with a contract beside its terms | A look-up fell from 1.4 µs to 1.1, nine times an update. |
| A contract is advanced after a save only if some rule has found it unsaved | Five flushes for six, and four passes through the rules for six. **It was counted and not timed.** |

**Admission and the record of tries** came after 0.8.0. They take 6 µs and 1 µs of an update, or 2%, and only the second load was taken back. A way round
admission for a party with no queue would spare about 3 µs. We left it, since a queue that then forms would know nothing of its own pace.

**Wrong guesses.**

- We expected the gain of a trial that kept marks out of the party, which was half of the CPU. That trial also left out the showing write, repeats, credits
  and checkpoints, and it had a second copy of the rules.
- We expected the fields that a mark leaves alone to be most of a record. They are a sixth.
- We expected two records fewer to seal to show in the node's CPU. Finding each base and telling readers of each delta miss the processor's cache as often.
