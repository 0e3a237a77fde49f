package org.keelrow.node.api;

import java.time.Duration;

/**
 * The sizes and times from which the API's limits follow.
 *
 * @param strangers connections that have shown no valid token
 * @param connections those that have
 * @param unpaidCalls answers on their way that no token's share covers
 * @param pingGap how often a connection is pinged, and how long its answer may take; at most 32 s,
 *     since Armeria also gives its milliseconds to Linux as a keep-alive time in seconds
 */
record ApiLimits(
    long heapBytes,
    int strangers,
    int connections,
    int unpaidCalls,
    Duration pingGap,
    Duration certificateGap) {
  static final ApiLimits DEFAULT =
      new ApiLimits(
          Runtime.getRuntime().maxMemory(),
          1024,
          3072,
          4096,
          Duration.ofSeconds(15),
          Duration.ofSeconds(10));
}
