/**
 * A node's history: packing it into segments, and reading it from them.
 *
 * <h2>What is packed</h2>
 *
 * <ul>
 *   <li>Events may be packed after 15 minutes. That is kept for good.
 *   <li>The audit trail may be packed at once. That is kept for good.
 *   <li>The ids and outcomes of finished requests may be packed after 15 minutes. That is kept for
 *       90 days.
 *   <li>A first end's ended leases may be packed a window after their last deadline or mandate.
 *       That is kept for 90 days.
 *   <li>Ended contracts may be packed 17 days and a window after their end, when no mandate can be
 *       left. That is kept for 90 days, and at least until maturity.
 * </ul>
 *
 * <p>Those are the times on the default clock. A segment is made once 4 MB of one kind wait, or the
 * oldest has waited for four days. None of this has a setting. Keepers defend nothing that is
 * packed, so after each start a node puts back any lease or contract that release 0.7.0 packed
 * sooner than this.
 *
 * <h2>Copies</h2>
 *
 * <p>The node syncs a new segment at a quorum of its keepers, and then saves a record that lists
 * its number and hash. Only then do its parties delete the packed records. The node, its standby
 * and each keeper fetch any segment that they lack. They read their files again about once an hour
 * for each gigabyte, and replace a damaged one. Twice a minute the node asks each keeper for a
 * sample, and sends it what it lacks.
 *
 * <p>A keeper votes before it has its history, so lost disks add up until no process warns of
 * {@code history_missing}. A node gives up a segment that its config names as lost only if no
 * keeper supplies it and a quorum of them say they lack it.
 */
@NullMarked
package org.keelrow.node.history;

import org.jspecify.annotations.NullMarked;
