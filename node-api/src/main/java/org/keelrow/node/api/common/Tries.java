package org.keelrow.node.api.common;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import org.keelrow.protocol.party.Views;

/**
 * Whether a request id has been tried. The records alone cannot say, since a try that waits for
 * admission has none, and may act long after its client has stopped waiting.
 */
public final class Tries {
  private record Try(int account, String requestId) {}

  private final Multiset<Try> unanswered = ConcurrentHashMultiset.create();

  public void begin(int account, String requestId) {
    unanswered.add(new Try(account, requestId));
  }

  /** The party has replied, so whatever it made of the try is saved. */
  public void end(int account, String requestId) {
    unanswered.remove(new Try(account, requestId));
  }

  /** Ask this before the records, or a try that ends between the two is missed. */
  public boolean isUnderWay(int account, String requestId) {
    return unanswered.contains(new Try(account, requestId));
  }

  /** Whether a try is under way or has a record. */
  public boolean knows(int account, String requestId, Views views) {
    return isUnderWay(account, requestId) || MarkAges.hasRecord(requestId, views);
  }
}
