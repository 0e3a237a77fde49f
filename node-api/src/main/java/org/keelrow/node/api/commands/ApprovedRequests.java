package org.keelrow.node.api.commands;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.keelrow.node.api.access.Access;

/**
 * Starts approved requests again until their parties have saved them. A party may have been too
 * busy, or a restart may have come between, and whoever asked need not be waiting.
 */
final class ApprovedRequests implements AutoCloseable {
  private static final Duration GAP = Duration.ofSeconds(1);

  private final Access access;
  private final IntPredicate startAll;
  private final Set<Integer> due = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /**
   * @param startAll starts those of an account, and says whether it had any
   */
  ApprovedRequests(Access access, IntPredicate startAll) {
    this.access = access;
    this.startAll = startAll;
  }

  void start() {
    Thread.ofPlatform().name("approved-requests").daemon().start(this::keepLooking);
  }

  void onApproval(int account) {
    due.add(account);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void keepLooking() {
    Set<Integer> seen = new HashSet<>();
    while (!closed) {
      if (access.isServing()) {
        access.host().accounts().stream().filter(seen::add).forEach(due::add);
        Set.copyOf(due).forEach(this::look);
      }
      Uninterruptibles.sleepUninterruptibly(GAP);
    }
  }

  private void look(int account) {
    due.remove(account);
    if (startAll.test(account)) {
      due.add(account);
    }
  }
}
