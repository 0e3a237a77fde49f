package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Holds up the thread that writes and syncs a log. Only this package can reach its queue. */
public final class SlowDisk {
  private static final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> QUEUES =
      new ConcurrentHashMap<>();

  private SlowDisk() {}

  /** To be called before the logs are opened. */
  @SuppressWarnings("unchecked")
  public static void install() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (_, _, args) -> {
          String name = Thread.currentThread().getName();
          QUEUES.put(
              name.substring(0, name.indexOf("-SegmentedRaftLogWorker")),
              (DataBlockingQueue<SegmentedRaftLog.Task>) args[0]);
          return true;
        });
  }

  /** Nothing more reaches that replica's disk until the result is completed. */
  public static CompletableFuture<Boolean> stall(UUID network, int replica) {
    var released = new CompletableFuture<Boolean>();
    Objects.requireNonNull(QUEUES.get(replica + "@" + RaftGroupId.valueOf(network)))
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                released.join();
              }

              @Override
              long getEndIndex() {
                return -1;
              }
            });
    return released;
  }
}
