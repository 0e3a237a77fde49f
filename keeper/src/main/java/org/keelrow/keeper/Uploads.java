package org.keelrow.keeper;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("upload").factory());
  private final Set<Connection> waiting = ConcurrentHashMap.newKeySet();
  private final Map<Connection, Upload> underWay = new HashMap<>();

  void begin(Connection to, Fingerprint node, Upload upload) {
    enqueue(
        to,
        () -> {
          drop(to);
          underWay.put(to, upload);
          sendPart(to, node);
        });
  }

  void next(Connection to, Fingerprint node) {
    enqueue(to, () -> sendPart(to, node));
  }

  void end(Connection closed) {
    thread.execute(() -> drop(closed));
  }

  @Override
  public void close() {
    thread.close();
    underWay.values().forEach(Upload::close);
  }

  /** A reader asks for one thing at a time, which bounds the queue. */
  private void enqueue(Connection to, Runnable task) {
    if (!waiting.add(to)) {
      to.close();
      return;
    }
    thread.execute(
        () -> {
          waiting.remove(to);
          task.run();
        });
  }

  private void sendPart(Connection to, Fingerprint node) {
    Upload upload = underWay.get(to);
    if (upload == null) {
      to.close();
      return;
    }
    try {
      Message part = upload.read();
      boolean sent = to.send(new Packet(node, part).encode());
      if (!sent || !(part instanceof Message.Copy copy) || copy.last()) {
        drop(to);
      }
    } catch (IOException e) {
      LOG.warn("Cannot read the log for {}: {}", to, e.toString());
      to.close();
    }
  }

  private void drop(Connection connection) {
    Upload upload = underWay.remove(connection);
    if (upload != null) {
      upload.close();
    }
  }
}
