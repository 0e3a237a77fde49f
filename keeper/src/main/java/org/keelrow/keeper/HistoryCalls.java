package org.keelrow.keeper;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.keelrow.keeper.history.SegmentCall;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Warnings;
import org.slf4j.LoggerFactory;

/** Answers calls about segments on a thread of its own, and passes all other frames on. */
final class HistoryCalls implements FrameHandler, AutoCloseable {
  private static final Warnings WARNINGS =
      new Warnings(LoggerFactory.getLogger(HistoryCalls.class));

  /** A node packs and mends at once, and so may its standby. */
  private static final int MOST_OF_A_PEER = 4;

  private final Histories histories;
  private final Passes passes;
  private final FrameHandler others;
  private final Set<Connection> callers = ConcurrentHashMap.newKeySet();
  private final Set<Connection> waiting = ConcurrentHashMap.newKeySet();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("history-calls").factory());

  HistoryCalls(Histories histories, Passes passes, FrameHandler others) {
    this.passes = passes;
    this.histories = histories;
    this.others = others;
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    if (!SegmentCall.isOne(frame)) {
      others.onFrame(from, frame);
      return;
    }
    callers.add(from);
    SegmentCall call = SegmentCall.decode(frame);
    long ofPeer = waiting.stream().filter(one -> one.peer().equals(from.peer())).count();
    if (ofPeer < MOST_OF_A_PEER && waiting.add(from)) {
      thread.execute(() -> answer(from, call));
    } else {
      from.close();
    }
  }

  @Override
  public void onClose(Connection connection) {
    if (!callers.remove(connection)) {
      others.onClose(connection);
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void answer(Connection to, SegmentCall call) {
    byte[] reply = null;
    try {
      reply = histories.answer(to.peer(), call, passes.mayWrite(to, call.log()));
    } catch (IOException e) {
      WARNINGS.warn("Refused {} the history of log {}: {}", to, call.log().brief(), e.getMessage());
    }
    waiting.remove(to);
    if (reply == null || !to.send(reply)) {
      to.close();
    }
  }
}
