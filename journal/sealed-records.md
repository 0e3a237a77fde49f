# Sealing a node's records against its keepers

**Problem.** A restore believed one keeper. A forged party record with a pending transfer made the node sign its account away, one reply with a
higher epoch stopped it, and every record was in clear. With three empty keepers the node erased its own disk. Six tests in `UntrustedKeepersTest`
show these on real keepers; all six failed on 0.4.0.

Encrypting each record is the easy part. A keeper holds the last value of each key, not the whole log, so it can still leave a record out or keep an old one, and each
would open without complaint. An honest keeper that copies from it has no key at all.

## Proving a whole state

Only the last was built. The others were rejected on paper.

| design | against it |
|---|---|
| Read from two keepers and compare | An honest keeper that once copied from the liar agrees with it. It needs both at one position, and proves nothing against two liars. It is used only for logs of 0.4.0, which have nothing better. |
| Full copies come only from the node | A keeper could not catch up while its node is down, which is when a watchtower matters. It does nothing for a node with an empty disk. |
| A Merkle tree over the records | The node would store and rewrite about twenty inner hashes for each write. |
| A digest made now and then, off the hot path | A copy is at the keeper's checkpoint. Going on from an earlier digest needs the old values, which are gone. |
| An XOR of keyed MACs | Cheaper, but only the node could check it, so keepers could still be poisoned. |
| **LtHash of the sealed records, signed in each entry** | Each write needs the record that it replaces. No library that we use has it, so about forty lines put it together from the JDK's SHA-256 and AES-CTR, with the published parameters. That is the nearest thing here to cryptography of our own, and the first thing that an outside review should read. |

The node's cache is in clear, so to take an old record out of the digest it must be able to seal it again to the same bytes. That led to a salt that is a MAC
of the record, and a key for each salt. It also ends the question of nonces: random ones under one key reach GCM's limit of 2³² in twenty hours at 60,000 a
second, and a counter is lost with the disk. Keys of requests, notes and events are wrapped and not hashed, because a deletion in an entry has no value in which to carry the real key.

The salt has [since become the tag](keeper-writes.md#sealing) too, under one AES key.

A MAC for each keeper would be cheaper than a signature for each entry, but a new keeper could check nothing that was written before it came.

## Cost

`SealBench`, thread CPU time, best of five rounds, at a load average of 60 on 32 cores:

| | µs | bytes added |
|---|---|---|
| A contract's record of 640 bytes, rewritten | 16.2 | 36 |
| A party's record, rewritten | 9.7 | 36 |
| A new request or batch of events | 7.3 | 52 |
| Signing an entry | 38.3 | 172 |
| Checking an entry | 106.5 | |

A drill of 1,000 marks a second on 2,000 contracts wrote 3.49 records and 1,546 bytes an update, against 3.60 and 1,403 on 0.4.0. So sealing adds about **140 bytes and 50 µs
an update**, the latter by multiplying and not by measuring, against about 490 µs at the full market's peak. To that comes one signature for each entry, which is at most 4% of a core
for a node, since it writes at most 1,000 entries a second. The drill took 3.2 cores against 3.0, and its p99 was 75 ms against 26, but that is one run each on a machine with a load average near 60, and the new build
had other changes too. It has not been measured on a quiet machine or at full size.

Nearly half of a rewrite is sealing the old value again. Keeping each hot record's hash saves most of that, and was [built later](review-of-storage.md).

## Lies that need no forgery

Reading the quorum with a liar in mind found more than the three faults that were reported.

| lie | effect in 0.4.0 | now |
|---|---|---|
| A head far ahead | The node adopts a log that nobody has | It reads before it adopts, and adopts only what its disk holds |
| A low head | Two answers hide a save | It waits for the third |
| A new view in each reply, or a new life in each probe | No round ever ends | Six at once, then one a second |
| "I hold your pledge", with no promise | Neither honest keeper ever counts | A pledge binds only the life that gave it, and so serves one restart |
| Real entries that were never saved, called saved | A peer commits them | The seal says how far the log was saved |
| Real entries of a log that was passed by | A peer drops a later tail | They wait aside until they lead beyond it |

`SimulationTest` ran 20,000 seeds with a liar and 20,000 without, and none failed. Taking out the wait for the third, the limit on views, the rule on pledges or the signed
saved position fails it at seeds 34, 7, 10 and 30. Taking out the last row's rule, or the turns among sources, survived 2,000 seeds, so `LyingPeerTest` checks those directly. In `sim/`, the mutations
`keeper-mixes-records`, `keeper-forges-entries`, `keeper-fences-node` and `keeper-fences-peers` are caught at seeds 83, 23, 18 and 21.
The older `old-disk-counts`, which `sim/` first caught at seed 9294, now survives 30,000 seeds there. The quorum's own simulation catches it at once, so it
moved to `sim/quorum-mutations.toml`, with the four that `SimulationTest` catches.

## What stays, and wrong guesses

Three keepers with a quorum of two cannot outvote a liar and an absent keeper together; that takes four. Waiting for all three would stop every start during one keeper's outage, so the node
waits 2 s, and [the manual](../docs/protocol.md#what-one-lying-keeper-can-do) says what that leaves.

- I expected a keeper that only forges entries to be harmless. Seed 165 showed that it can hold a real, longer log and never show it, so that a restarted keeper never counts while the node is down. That is the
  same as being silent, and waiting is the safe answer, so the simulation stopped restarting an honest keeper beside such a liar. That [hid a fault](review-of-storage.md), and it does so again.
- Refilling made a new way to lose data. A node that once ran on empty disks has a later log, and would have written it over keepers that came back with the real one. A seal now names the epoch that began
  its log, and neither a node nor a keeper lets one log replace another.
- The first version of the manual said that a replaced identity would just work. It would not have: the stored digest was made with the old keys. The watermark now names its identity.

The upgrade was also run by hand. A network of 0.4.0 with an open contract was stopped, one node's disk was deleted, and it was started on this code. Then all three keepers were emptied, and then all nodes. The contract was there
each time, and its reference, which all three keepers had held in clear, was in none of their files.

## The cost with SIV and remembered hashes

| | CPU | bytes added |
|---|---|---|
| A contract's record of 640 bytes, rewritten | 8 µs, and more if it was not rewritten lately | 19 |
| A new request or batch of events | 5 µs | up to 40 |
| An entry, whatever it holds | 30 µs | about 180 |
| Checking an entry, which is done only to catch up | 90 µs | |

These are from one run of `SealBench`, in the tests of `keeper-client`, on a busy machine. An update writes 3 records, so it costs about 25 µs and 60 bytes more. A node remembers the hashes of up to 32,768 rewritten records, in about 6 MB.
Any other write reads the record that it replaces, and seals it again. Each shard seals its own writes.
