/**
 * A small real network, and what is done to it.
 *
 * <p>Each round of faults lasts up to 10 s, and most begin before the last has been recovered from.
 *
 * <ul>
 *   <li>One or two nodes, and often a keeper and a replica: killed, paused, cut off, wiped, rolled
 *       back to an old disk, or restarted with one bit of its files flipped.
 *   <li>A node: also muted towards other nodes, cut off from its keepers and then killed, or run
 *       twice.
 *   <li>A keeper: also replaced by one with another key and address.
 *   <li>All keepers: emptied or rolled back, after which the nodes are killed, and recovered from
 *       their own disks.
 *   <li>Everything at once: killed, paused or cut off, while a node, a keeper and a replica each
 *       get an empty or old disk.
 * </ul>
 *
 * <p>A second keeper or replica gets a bad disk only once the first has caught up, which is what
 * the protocol assumes.
 */
@NullMarked
package org.keelrow.check.faults;

import org.jspecify.annotations.NullMarked;
