# Stored bytes are checked where they are used

**Problem.** In 0.9.0 one flipped bit in a node's `MANIFEST` made it serve an old balance, and then spoilt its standby and all four keepers ([delta-1](bugs/delta-1.md), [delta-2](bugs/delta-2.md)).
A delta was also folded onto a record that 0.8.0 had rewritten ([warden-1](bugs/warden-1.md)). Each time, bytes were trusted because of something that had been true earlier.

## A gap in the cache

RocksDB takes a damaged length in its `MANIFEST` for the end of that file, and drops the later tables. Each log file names the one before it, so it then drops the later writes too, which leaves a state that
was once saved. But the first log file of an opening names none.

| option | verdict |
|---|---|
| **Write and flush at each opening** | Chosen. No record is ever in a first log file. It also covers history's two indexes, which have no digest, and a backup that is copied over a folder with a newer log file. |
| Delete `WriteChain`, since the flush does its work | No. It alone shows a gap that 0.9.0 left while it had the folder back. It also does not rest on how RocksDB reads a log with a hole in it. |
| Flush only after an anchor | It mends the chain, but not the indexes or mixed folders. |
| **Distrust the anchor of 0.9.0** | Chosen, since that one may hide a gap. Ours has a value, which 0.9.0 ignores, and empties when it anchors. |
| **Check at every opening** | Chosen, and `wasChecked` is gone. With a whole chain it reads nothing. |
| **`verify_manifest_content_on_close`** | On. It mends a `MANIFEST` at a clean stop, and so saves the node's own copy. Nothing relies on it: the scripts of delta-1 and delta-2 held before it was turned on. |
| Compare all records at every start | No. That doubled [a restart](keeper-restarts.md#no-digest-at-a-start-in-090). |

So a damaged `MANIFEST` now usually gives an old disk, which the keepers bring forward. Nothing is set aside then, and no problem is reported.

**What it costs a restart.** These are for 400,000 records of 250 bytes, on four cores of a host with a load above 100, so the times are noisy. The builds ran in turn, three times each.

| | 0.9.0 | now |
|---|---|---|
| Opening the cache, noting an epoch and one write; the median of seven, in ms | 81, 28, 43 | 54, 52, 48 |
| The comparison at the first start after 0.9.0, in seconds of CPU | none | 7.9, 8.2, 6.6 |

An ordinary restart pays one small table and its syncs, which is within that noise. The first start after 0.9.0 is as slow as every start of 0.8.0 was. A takeover now also leaves a comparison to the scrubber.

## A delta names its base

| option | verdict |
|---|---|
| A new layout of pages, from edition 6 | It would protect nobody until then, and would need two writers. |
| **One more row in each page, which never holds** | Chosen. It has a CRC-32C of each base, and 0.9.0 steps over it. It takes four bytes a delta, and two a page. |
| Encode an unnamed delta again, and compare | No. Any change to the encoder would then drop true deltas, and so forget signatures. |

If a base differs, the start first compares all records with their digest. If they fail, the disk is damaged. If they pass, the log itself has a later record, and the delta is dropped.

A page of 0.9.0 has no checksums. Its delta is dropped if it reaches beyond its base or changes the answer, and is otherwise believed. So a folder that went from 0.9.0 to 0.8.0 with a delta holding can still be
spoilt at its next start.

## Keeping 0.8.0 out

We wanted 0.8.0 to refuse a folder that 0.9.0 must still take back. We compared all that the two read at a node's and a keeper's start, and found no version that one checks and the other accepts. The only way
left was to store a record that 0.8.0 crashes on, with a standing delta that mends it. We did not build that. Instead:

- Until edition 5 is in force, which is as long as 0.8.0 can serve, a node writes no delta. So 0.8.0 sees every record as it is.
- From edition 6 on, the cache has format 2, which every earlier release refuses.

## Whose records are wrong

A standby that found another digest than an entry's seal used to set its own disk aside. It now compares its records with their own digest first. If they pass, it keeps them, stops following and is not ready.

It could have followed on under the true digest, and mended the keepers at its takeover. But the wrong entries were made from old records, so they would have replaced confirmed ones.

## Keepers and replicas

- A keeper lists its tables of records, but not those of its accounts, which RocksDB makes unasked. It now stores their count with that list, and compares everything if it finds fewer.
- A replica's index of finished records has no log file, and each segment's mark is in one batch with its rows. So by reading, a cut `MANIFEST` leaves whole segments, and the rest are indexed again.

## A node that is spoilt already

| what happened | can it be recovered? |
|---|---|
| It signed wrong digests, and had a standby | Yes, from the records that the standby set aside, up to the first wrong entry. [The runbook](../docs/runbook.md#a-log-under-a-wrong-digest) has the steps. |
| The same with no standby | Only from an earlier copy of its `data`, with the loss of all that followed. Its keepers have the true records, but no seal proves them, and no tool takes them unproven. |
| A delta was folded onto another base | The same. The digest is right, and the record is wrong on every disk. |
