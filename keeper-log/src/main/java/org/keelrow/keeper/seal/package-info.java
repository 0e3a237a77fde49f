/**
 * What lets a node do without trusting its keepers. Each record is encrypted, and each entry ends
 * with a signed {@link org.keelrow.keeper.seal.Seal} that names the whole state after it.
 *
 * <p>A log's key makes the signatures, the other keys are derived from it by HKDF, and its
 * fingerprint is the log's id. Epochs below 2^61 have their records in clear, and those from 3 x
 * 2^60 on are under the log's second key.
 *
 * <p>A node opens each connection with a <i>pass</i>, which is the signature of its log's key on
 * that keeper's identity. Without one, its TLS identity can only read.
 *
 * <h2>What a keeper sees</h2>
 *
 * <ul>
 *   <li>The key of a channel, lease or contract: all of it, which is the account, and the id under
 *       which the ledger would show a dispute.
 *   <li>The key of a <i>junction</i>, which each start writes: all of it, which is the position
 *       from which that epoch went on. It shows whether one log continues another.
 *   <li>A record of notices: all of it, with the terms of the contract and its leases.
 *   <li>The record that lists a segment: all of it, which is its size, hash and kind, and when it
 *       ends or expires. The segment's blocks are sealed like values, under the key of their day.
 *   <li>Any other key: the account. Unless it is the party's own record, the rest is under AES key
 *       wrap (RFC 5649).
 *   <li>The <i>answer</i> at the start of a value, which is the latest signed version that it has
 *       been shown: all of it, since it must show it to the ledger.
 *   <li>The rest of a value: its length. It is under AES-256-CTR and an HMAC, bound to the record's
 *       key and answer.
 * </ul>
 *
 * <p>The construction is SIV (Rogaway and Shrimpton, 2006): a 128-bit HMAC-SHA256 of the whole
 * record is both its tag and where its counter starts. So there is no nonce that a lost disk could
 * set back. At 60,000 records a second for ten years, the chance that two ever share a counter is
 * under one in 10^10. A keeper can tell when a record is written again unchanged.
 *
 * <h2>When keepers can read a version</h2>
 *
 * <p>A lying keeper can keep a write that is never saved, and which the node forgets when it
 * restarts. So the answer holds only signatures of the party that are already saved. A party that
 * signs a version last first saves it sealed, with the earlier answer in front. It then replies,
 * and <i>shows</i> the version in a second write. The version counts once that is saved. Its event,
 * reads of its contract or lease, and a channel's next version wait until then.
 *
 * <p>If the node dies between the two writes, its keepers defend only the earlier version.
 *
 * <h2>What is signed</h2>
 *
 * <ul>
 *   <li>An epoch carries the log's certificate, and a signature. So only a real copy of the node
 *       can fence another, or make a keeper refuse it.
 *   <li>An entry carries a <i>seal</i>: its position, the hash of its writes, how far the log was
 *       saved, its keepers, and a digest of all records after it, signed. So no entry can be
 *       changed, moved or passed off as saved.
 *   <li>A full copy carries the seal of its position, first. So no record can be added, left out,
 *       brought back from earlier or taken from another key, party or node.
 * </ul>
 *
 * <p>The digest is LtHash, a published hash of a set that follows each change without reading the
 * other records. It is built from the JDK's SHA-256 and AES in {@code StateDigest}, and needs no
 * secret. So a keeper checks a copy from a peer as strictly as the node does, even while the node
 * is down.
 *
 * <p>A start compares the records with that digest only if some may have been lost. Each block of a
 * table has a checksum, which every read checks. A table that RocksDB has forgotten shows in a
 * keeper's {@code TableList} or a node's {@code WriteChain}. If those are whole the process goes on
 * at once, and compares in the background.
 *
 * <p>A node sets its disk aside as damaged only if it differs from the digest that was stored with
 * it. If a later entry leads to another digest, its writer may be the one at fault. So a node keeps
 * its records until a later copy is proven, which takes room for a second set in {@code
 * data/records.copy}.
 */
@NullMarked
package org.keelrow.keeper.seal;

import org.jspecify.annotations.NullMarked;
