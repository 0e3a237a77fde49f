package org.keelrow.node;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;

/** A snapshot that is brought forward by the blocks that follow it. */
final class LatestStatuses {
  private final Predicate<Status> wanted;
  private final Map<Object, Status> bySubject = new LinkedHashMap<>();
  private long height;
  private List<Integer> byLane = List.of();

  LatestStatuses(Block snapshot, Predicate<Status> wanted) {
    this.wanted = wanted;
    add(snapshot);
  }

  void add(Block next) {
    height = next.height();
    byLane = next.byLane();
    for (Status status : next.statuses()) {
      if (!(status instanceof Payment) && wanted.test(status)) {
        bySubject.put(subjectOf(status), status);
      }
    }
  }

  int size() {
    return bySubject.size();
  }

  Block snapshot() {
    return new Block(height, true, byLane, List.copyOf(bySubject.values()));
  }

  private static Object subjectOf(Status status) {
    Object id =
        switch (status) {
          case Status.Channel channel -> channel.id();
          case Status.Lease lease -> lease.address();
          case Status.Contract contract -> contract.address();
          case Status.Listing _, Status.Balance _, Status.Rules _ -> status.accounts();
          case Status.Fixing _, Status.Time _, Payment _ -> status;
        };
    return List.of(status.getClass(), id);
  }
}
