# A review of the ledger's log, the keepers and the transport

This was a model's review of work that it had not written. No person and no cryptographer has read the sealing.

**Read:** the sealing, quorum and restore code of `keeper-client`; the keeper's catch-up, refills and vault; most of `ledger.raft`, beside Ratis 3.3.0's source for snapshots and purging;
the transport's links, budget and monitor. **Not read:** the ledger's serving side and client, the scrubber, and the sources of RocksDB and Netty. The JDK's ciphers were probed, not read.

## Faults

Each test was seen to fail without its remedy.

| fault | remedy | test |
|---|---|---|
| One keeper could rob a **new** node. It showed a made-up log of release 0.4, the honest keepers copied it, and the node believed two that agreed. | An empty keeper copies an unsealed log only if both peers have one. | `UnsealedLogTest` |
| A wrapped key under 8 bytes makes the JDK's key wrap throw `NegativeArraySizeException`, which would end a restoring node. | The length is checked first. | `RecordCipherTest` |
| A frame could hold millions of empty entries, at about twenty times their size on the heap. | At most 65,536. | `PacketTest` |
| A stalled node's last save was not defended. Once it had fenced its keepers, those that had restarted no longer vouched for each other's tails. | A keeper stores where its log ended when it was fenced, and vouches up to there. | `LyingPeerTest` |
| A liar could wedge a node beyond its own replacement. It gave a keeper a true copy of a state that was never saved. That keeper then refused its honest peer's earlier copy, and passed the state on to the replacement. | A keeper goes back to an earlier copy if the signed entries after it pass its own state by. | `UntrustedKeepersTest` |
| Ratis kept a follower's overruled entries below a snapshot that it received. | The log is cut first, so that Ratis purges all of it. | `OverruledEntriesTest` |
| Unsaved entries, frames that wait for a dial, and damaged files had no bound in all. | See [Bounds](../docs/reference/bounds.md). | `BoundsTest`, `LinkTest`, `DamageTest` |

A keeper's status also names the peers that hold it up, and it is no longer ready while a pledge keeps it from saving. The first version blamed the honest peer in 39 of 262 simulated stalls, for a longer log
that it had never been asked for. A node forgets an address with its last route. A spooled copy's name is synced before the cache is cleared; that has no test.

The Ratis hazard was wider than [first thought](ratis-faults.md). By the source, a leader with stale entries hands them to any follower that lacks those places, not only to one with the same tail. Three such of five would agree
on a wrong digest. The test shows only that the entries stayed. I also expected a restart to drop the entries acknowledged after the snapshot, and was wrong: the cut starts a new file.

## Tests that their authors had changed

- **The liar's simulation** had stopped restarting honest keepers beside four of its ten lies. That was less strict, and hid the wedge above. It restarts them again. A run may stall only after such a restart; the liar
  alone must then be named, and the log must go on once it is replaced. About one run in six stalls. 30,000 seeds pass, as do 15,000 more of both usual profiles and 5,000 with long outages. Without going back to an earlier copy, 4 of the 30,000 fail.
- **`RandomFaultsTest`** wanted one acknowledgement at any time, and now wants one for every writer after the faults. That is stricter.
- **`old-disk-counts`** is caught by the quorum's simulation at seed 2. The check is as strict, but the whole-system simulator no longer shows that it would notice.

## Is the digest sound?

As far as reading can tell, yes. It has LtHash's published size, 1,024 lanes of 16 bits, which needs no key. A record is hashed with its lengths, so two records never share an input. The signed count rules out 65,536 repeats.
The one departure is the expansion: AES-256-CTR keyed by the record's SHA-256, where the paper has BLAKE2. That rests on AES as an ideal cipher. The three secret keys come from HKDF under separate labels, and signatures have a prefix for each purpose.
GCM's fixed nonce is safe because each key is a MAC of a MAC of all that it encrypts.

A sum of HMACs would be smaller and cheaper, but only the holder of its key can check it. A key that keepers hold protects nothing against a keeper, and without one an honest keeper copies whatever a liar sends. The first fault above shows what follows. So it stays.

## Cost of sealing

`SealBench`, thread CPU time, at a load average near 70. In a profile about 40% was the JDK's AES key schedule, which a rewrite ran four times.

| µs | before | remembering hot records' hashes | and Corretto's AES-GCM |
|---|---|---|---|
| A contract's record, rewritten | 15.8 | 8.7 | 10.1 |
| A party's record, rewritten | 9.4 | 5.4 | 5.1 |
| A new request or batch of events | 6.7 | 5.8 | 5.9 |

The last row did not change in code, so a tenth of the gain is noise. Corretto gained nothing and was not kept. The bench rewrites one key, so it always hits; a node with far more than 32,768 busy records mostly misses.
Each new batch of events still costs a look-up in RocksDB for a record that is not there. No drill was run, so the 75 ms that one drill showed is not explained.

## What is left

- Nothing proves a log of 0.4. Until a node's first upgraded start one keeper can add to it, and two together can invent one for any node with an empty disk.
- A liar that is silent to a restarted keeper still stalls the node until it is replaced.
