package org.keelrow.keeper;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.keelrow.keeper.disk.Upload;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads for those who are catching up, on a thread of its own so that saves never wait for it. */
final class Uploads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Uploads.class);

  /** An unfinished copy keeps the database's files of its time on the disk. */
  private static final int MOST_PER_READER_AND_LOG = 2;

  /** A node may name any number of readers, and past this they cost only its own log. */
  private static final int MOST_PER_LOG = 8;

  /** A keeper catches up for three logs at once, and may have given up as many requests. */
  private static final int MOST_OF_A_PEER = 6;

  private record UnderWay(Connection to, Fingerprint log, Upload upload) {}

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("upload").factory());
  private final Set<Connection> waiting = ConcurrentHashMap.newKeySet();
  private final Map<Connection, UnderWay> underWay = new LinkedHashMap<>();

  /**
   * Takes a request, before any work is done for it, or closes its connection. A reader asks for
   * one thing at a time, which bounds the queue.
   */
  boolean admit(Connection from) {
    long ofPeer = waiting.stream().filter(one -> one.peer().equals(from.peer())).count();
    boolean admitted = ofPeer < MOST_OF_A_PEER && waiting.add(from);
    if (!admitted) {
      from.close();
    }
    return admitted;
  }

  /** For a request that it has {@link #admit admitted}. */
  void begin(Connection to, Fingerprint node, Upload upload) {
    enqueue(
        to,
        () -> {
          drop(to);
          makeRoom(node, to.peer()::equals, MOST_PER_READER_AND_LOG);
          makeRoom(node, _ -> true, MOST_PER_LOG);
          underWay.put(to, new UnderWay(to, node, upload));
          sendPart(to, node);
        });
  }

  void next(Connection to, Fingerprint node) {
    if (admit(to)) {
      enqueue(to, () -> sendPart(to, node));
    }
  }

  void end(Connection closed) {
    thread.execute(() -> drop(closed));
  }

  @Override
  public void close() {
    thread.close();
    underWay.values().forEach(each -> each.upload().close());
  }

  private void enqueue(Connection to, Runnable task) {
    thread.execute(
        () -> {
          waiting.remove(to);
          task.run();
        });
  }

  private void sendPart(Connection to, Fingerprint node) {
    UnderWay known = underWay.get(to);
    if (known == null) {
      to.close();
      return;
    }
    try {
      Message part = known.upload().read();
      boolean sent = to.send(new Packet(node, part).encode());
      if (!sent || !(part instanceof Message.Copy copy) || copy.last()) {
        drop(to);
      }
    } catch (IOException e) {
      LOG.warn("Cannot read the log for {}: {}", to, e.toString());
      to.close();
    }
  }

  private void makeRoom(Fingerprint log, Predicate<Fingerprint> readers, int most) {
    List<Connection> earlier =
        underWay.values().stream()
            .filter(each -> each.log().equals(log) && readers.test(each.to().peer()))
            .map(UnderWay::to)
            .toList();
    if (earlier.size() >= most) {
      drop(earlier.getFirst());
      earlier.getFirst().close();
    }
  }

  private void drop(Connection connection) {
    UnderWay known = underWay.remove(connection);
    if (known != null) {
      known.upload().close();
    }
  }
}
