package org.keelrow.node.api.commands;

import java.util.concurrent.ThreadLocalRandom;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.Request;

/**
 * When a client should repeat a try that was refused as overload. A request whose earlier try is in
 * doubt must be repeated until it has an outcome, and an outage leaves tens of thousands. If each
 * came back every second, refusing them would take the time that is needed to do them. So the wait
 * is about half of the request's age, and is spread so that they fall out of step.
 */
final class RetryTimes {
  private static final long OLDEST_MS = 30_000;

  private RetryTimes() {}

  /** A least time of 0 is not one of an overload, and stays 0. */
  static int after(Request request, long leastMs) {
    long ageMs = Math.max(request.getAgeMs(), RequestIds.ageMs(request.getRequestId()).orElse(0));
    double share = ThreadLocalRandom.current().nextDouble(0.25, 0.75);
    return leastMs == 0 ? 0 : (int) Math.max((double) leastMs, Math.min(ageMs, OLDEST_MS) * share);
  }
}
