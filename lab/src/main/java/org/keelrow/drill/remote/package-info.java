/**
 * A drill on many machines: laying its network out, and attaching to it.
 *
 * <p>The replicas take the first machines, and standbys the last. Of the others, the largest go to
 * the busiest nodes. Keepers are placed for the scenario's highest rate of updates. The report is
 * written after each phase, so a run that is cut short leaves one.
 *
 * <p>One driver can send about 70,000 updates a second. Several share the updates, and the leader
 * does everything else. Each gathers its requests for 2 to 5 ms, which counts in the latencies.
 */
@NullMarked
package org.keelrow.drill.remote;

import org.jspecify.annotations.NullMarked;
