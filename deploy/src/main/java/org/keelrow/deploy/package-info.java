/**
 * From a description of a network to running processes: {@link org.keelrow.deploy.Layout} writes a
 * {@link org.keelrow.deploy.Blueprint} to disk, and {@link org.keelrow.deploy.Fleet} runs one
 * machine's share of it.
 *
 * <h2>Where a plan puts processes</h2>
 *
 * <p>{@code plan} gives the first five hosts a replica each, or three if there are only four hosts.
 * Nothing else runs there if enough hosts remain, unless they have 11 GiB or more and there are
 * under four hosts for each replica. Hubs get the largest of the other hosts, unless {@code
 * --updates} is more than the traders' nodes can do with a core each. Each node's keepers go on
 * different hosts, and hubs get standbys where there are hosts to spare. {@code plan} says what it
 * had no room for.
 *
 * <p>With sites, no site has a majority of the replicas, and a node has six keepers with at most
 * two in a site. With only four or five hosts it has four, in four sites. From seven threads and 2
 * GB of heap, a node gets the parallel collector.
 *
 * <h2>A treasury's payments</h2>
 *
 * <p>Each signed transfer is saved in {@code FILE.payments} before it is sent, and a rerun signs
 * under the same sequence number. Another payment is refused while an earlier one may still happen,
 * which is for two windows.
 */
@NullMarked
package org.keelrow.deploy;

import org.jspecify.annotations.NullMarked;
