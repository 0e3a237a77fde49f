package org.keelrow.node.api;

import java.time.Duration;
import org.keelrow.net.Descriptors;

/**
 * The sizes and times from which the API's limits follow.
 *
 * @param strangers connections that have shown no valid token
 * @param connections those that have
 * @param unpaidCalls answers on their way that no token's share covers
 * @param pingGap how often a connection is pinged, and how long its answer may take
 * @param requestLimit how long a call may take, or a blotter's upload may pause
 */
record ApiLimits(
    long heapBytes,
    int strangers,
    int connections,
    int unpaidCalls,
    Duration pingGap,
    Duration certificateGap,
    Duration requestLimit) {
  static final ApiLimits DEFAULT =
      new ApiLimits(
          Runtime.getRuntime().maxMemory(),
          Descriptors.API_WITH_NO_TOKEN.fit(1024),
          Descriptors.API_WITH_A_TOKEN.fit(3072),
          4096,
          Duration.ofSeconds(15),
          Duration.ofSeconds(10),
          Duration.ofSeconds(30));
}
