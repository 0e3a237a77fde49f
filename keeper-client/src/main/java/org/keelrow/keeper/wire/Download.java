package org.keelrow.keeper.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Fetch;
import org.keelrow.keeper.quorum.Message.NextPart;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;

/**
 * Reads a node's log from one keeper, with blocking calls. It has a connection of its own, so bulk
 * data never queues ahead of a save.
 */
public final class Download implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 5;

  /** Takes each part of a full copy. */
  public interface PartSink {
    void accept(byte[] writes) throws InterruptedException;
  }

  private final Fingerprint node;
  private final Link link;

  /** At most one reply is due at a time; an empty value says that the connection closed. */
  private final BlockingQueue<Optional<Message>> replies = new ArrayBlockingQueue<>(2);

  public Download(Transport transport, Endpoint keeper, Fingerprint node) {
    this.node = node;
    this.link = transport.connectOnDemand(keeper, new Handler());
  }

  /** Returns the next entries, or the first part of a copy for {@link #readCopy}. */
  public Message fetch(List<Position> after) throws IOException, InterruptedException {
    send(new Fetch(after));
    return receive();
  }

  /** Passes on this first part of a copy, and all the others. */
  public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
    Copy part = first;
    while (!part.last()) {
      send(new NextPart()); // The keeper reads the next part while we store this one.
      sink.accept(part.writes());
      if (!(receive() instanceof Copy next) || next.part() != part.part() + 1) {
        throw new IOException("keeper " + link.endpoint() + " broke off a copy");
      }
      part = next;
    }
    sink.accept(part.writes());
  }

  @Override
  public void close() {
    link.close();
  }

  private void send(Message message) {
    link.send(new Packet(node, message).encode());
  }

  private Message receive() throws IOException, InterruptedException {
    Optional<Message> reply = replies.poll(TIMEOUT_SECONDS, SECONDS);
    if (reply == null || reply.isEmpty()) {
      throw new IOException("keeper " + link.endpoint() + " does not answer");
    }
    return reply.get();
  }

  private final class Handler implements FrameHandler {
    @Override
    public void onFrame(Connection connection, byte[] frame) {
      replies.add(Optional.of(Packet.decode(frame).message()));
    }

    @Override
    public void onClose(Connection connection) {
      replies.offer(Optional.empty());
    }
  }
}
