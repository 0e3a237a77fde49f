/**
 * A replicated log on Apache Ratis that stays safe when one replica's disk is old or empty. It
 * knows nothing of the ledger.
 *
 * <h2>When a block is made</h2>
 *
 * <p>Windows are counted in blocks, so a block means that honest answers could have got into it.
 * Before each block, the leader sends every replica a client's probe, which takes the same way
 * through the log as an answer. It makes the block only if a majority replies within a sixth of a
 * window. That limit is at least 0.75 s and at most 8 s. Otherwise no block is made and no window
 * runs, and after about six seconds the leader gives way to another.
 *
 * <p>A block's time is the median of the replicas' clocks, so a minority of wrong clocks does not
 * move it. If only two replicas answer, the leader takes the clock that is nearer to the time that
 * the earlier blocks lead it to expect.
 *
 * <h2>Faults of a replica's disk</h2>
 *
 * <ul>
 *   <li>A write fails. It exits.
 *   <li>Its disk stands still for 5 s, or for up to 15 s if all its syncs are slow. It gives up the
 *       lead, and reports {@code disk_stalled}.
 *   <li>Its disk is much slower than the others'. It does the same within seconds.
 *   <li>All disks or links are slow. Blocks still come, and it warns of {@code disk_slow} or {@code
 *       link_slow}.
 *   <li>A file is damaged or missing at a start. It moves its files to {@code data/damaged}, and
 *       copies the others'.
 *   <li>Only the file with its term and vote is lost. It keeps its log.
 *   <li>A file stays unreadable at a start. That counts as damage. A later start takes the files
 *       back if they are whole and nothing has been copied yet.
 *   <li>A file of its log goes bad while it runs. It finds that within five minutes, and replaces
 *       the file.
 * </ul>
 *
 * <h2>Changes of replicas</h2>
 *
 * <p>An operator's approval of a change lasts for a day, or until its replica restarts or another
 * such change is made. A replica believes a caller only if the process at that seat's address
 * vouches for it. Any other caller with the key can read, but cannot vote, lead or count towards a
 * majority.
 */
@NullMarked
package org.keelrow.ledger.raft;

import org.jspecify.annotations.NullMarked;
