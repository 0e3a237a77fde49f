# spec-2: one frame of small writes killed a member's keepers, at every start

**Found by** a model that tested 0.7.0. A member sent each keeper 2.38 million empty records in 33 MB, and never said that they were saved. All four
keepers ran out of heap, and did so again after each start, since the entries were on disk.

**Cause.** The bounds counted an entry's bytes. The index by which the watchtower reads a tail took about 150 bytes for a write of 14. By reading, the same
writes were also undercounted once saved, because a stage left out its hash table. `Proofs` decoded up to 16 MB into objects too.

**Fix.** `Entry.heapBytes` counts 48 bytes more for each write, and the tail, its fair share, the intake and the node's window all go by it. A stage counts
its table, and a full one is stored between two requests. `Proofs` steps to an entry's seal, and decodes a copy 16,384 records at a time.

A tail that is already on disk is never refused, so the index had to shrink as well. `TailIndex` takes 8 bytes for each write that is long enough to hold a
signature, and copies nothing. It gives a key's latest 64 values. A log has one index under construction at most.

**Other options.** A limit on the writes in an entry does not help, since a frame holds many entries. Refusing such entries in the decoder would have stopped
a keeper that holds one from starting.

**Tests.** Three tests of `SmallWritesTest` fail without the fix. In one, the stored tail took 365 MB more heap. The script and its control hold. So did
a variant that had 11 million empty records saved, in 20 frames. Since [limit-1](limit-1.md) the script's entries are refused unread, so it is run as a
copy that shows its pass. A second model checked that copy.

**Cost.** An entry's writes are stepped over a few times more, and checkpoints come a little sooner. Neither was timed.
