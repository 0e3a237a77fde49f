/**
 * The node's local copy of its saved records. The copy that counts is at its keepers.
 *
 * <h2>Deltas</h2>
 *
 * <p>A party that has just signed will write that record again within moments, and until then
 * keepers have nothing new to read in it. Such a write is <i>passing</i>. The node saves it as a
 * <i>delta</i>, which is its difference from the stored record. Half of an update's writes go that
 * way.
 *
 * <ul>
 *   <li>A write that changes what keepers can read goes whole. So they defend the same versions,
 *       and know nothing of deltas. See {@code Deltas.split}.
 *   <li>A batch's deltas go in the same entry as its other writes, in sealed <i>pages</i> that the
 *       entry's batches share. See {@code Saver.endEntry}.
 *   <li>A delta holds until its record is next written. That entry also rewrites the <i>table</i>
 *       of those that hold. See {@code DeltaPages}.
 *   <li>A delta names its base by a checksum, and is folded onto no other. See {@code
 *       Deltas.restore}.
 *   <li>Readers see a delta once it is saved. See {@code WithDeltas}.
 *   <li>One that has outlived 256 entries with others is <i>folded</i>, which writes its record
 *       whole. A start folds all before any party loads. See {@code Deltas.endEntry}, {@code
 *       Saver.open}.
 * </ul>
 *
 * <p>Pages and the table are ordinary records, so the digest, copies and standbys cover them.
 * Whatever reads a stopped node's records may find one a step behind, but its answer is always
 * current.
 *
 * <h2>Commits</h2>
 *
 * <p>All of a node's parties share each commit, and commits are paced by how long a save usually
 * takes. The cache is not synced. After a power cut it keeps the writes up to the first that was
 * lost, and the keepers give back the rest. The same holds if its manifest is damaged. Every
 * opening looks for a gap all the same, by the {@code WriteChain}.
 */
@NullMarked
package org.keelrow.node.store;

import org.jspecify.annotations.NullMarked;
