package org.keelrow.keeper.wire;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
 * Bulk transfer of a node's log, with blocking calls. It has a connection of its own, so bulk data
 * never queues ahead of a save. It fails if the other end is silent, or is slow on purpose.
 */
public final class Download implements Source, AutoCloseable {
  private static final long TIMEOUT_NANOS = 5_000_000_000L;

  /**
   * It waits ten seconds in all, and one more for each 250 kB that moves, times its {@link
   * Patience}.
   */
  private static final long NANOS_PER_BYTE = 4000;

  private final Fingerprint node;
  private final String other;
  private final Consumer<byte[]> sender;
  private final Runnable closer;

  /** At most one reply is due at a time; an empty value says that the connection closed. */
  private final BlockingQueue<Optional<Message>> replies = new ArrayBlockingQueue<>(2);

  private final int factor;
  private final Runnable whenTooSlow;
  private volatile Consumer<Connection> opening = _ -> {};
  private volatile boolean opened;
  private long patienceNanos = 2 * TIMEOUT_NANOS;

  public Download(Transport transport, Endpoint keeper, Fingerprint node) {
    this(transport, keeper, node, new Patience());
  }

  public Download(Transport transport, Endpoint keeper, Fingerprint node, Patience patience) {
    int times = patience.factor();
    this.factor = times;
    this.whenTooSlow = () -> patience.onTooSlow(keeper.fingerprint(), times);
    Link link = transport.connectOnDemand(keeper, new Handler());
    this.node = node;
    this.other = "keeper " + keeper;
    this.sender = link::send;
    this.closer = link::close;
  }

  /** Reads from a node that has connected. Its messages are to be passed to {@link #onMessage}. */
  public Download(Connection fromNode, Fingerprint node) {
    this.node = node;
    this.other = "node " + node.brief();
    this.sender = fromNode::send;
    this.closer = fromNode::close;
    this.factor = 1;
    this.whenTooSlow = () -> {};
  }

  /**
   * What to do first on the connection that it dials, which is to show the log's key if it is to
   * {@link #push}.
   */
  public Download openingWith(Consumer<Connection> first) {
    opening = first;
    return this;
  }

  /** Takes a reply, or null when the connection has closed. From any thread. */
  public void onMessage(@Nullable Message reply) {
    if (!replies.offer(Optional.ofNullable(reply)) && reply != null) {
      close();
    }
  }

  @Override
  public Message fetch(List<Position> after) throws IOException, InterruptedException {
    return ask(new Fetch(after));
  }

  public Message ask(Message request) throws IOException, InterruptedException {
    send(request);
    return receive();
  }

  @Override
  public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
    Copy part = first;
    while (!part.last()) {
      send(new NextPart()); // The keeper reads the next part while we store this one.
      sink.accept(part.writes());
      if (!(receive() instanceof Copy next) || next.part() != part.part() + 1) {
        throw new IOException(other + " broke off a copy");
      }
      part = next;
    }
    sink.accept(part.writes());
  }

  @Override
  public void push(Copy part) throws IOException, InterruptedException {
    send(part);
    patienceNanos += bytesIn(part) * NANOS_PER_BYTE;
    if (!(receive() instanceof NextPart)) {
      throw new IOException(other + " refused a copy");
    }
  }

  public void send(Message message) {
    sender.accept(new Packet(node, message).encode());
  }

  @Override
  public void close() {
    closer.run();
  }

  private Message receive() throws IOException, InterruptedException {
    long began = System.nanoTime();
    Optional<Message> reply =
        replies.poll(factor * Math.min(patienceNanos, TIMEOUT_NANOS), NANOSECONDS);
    if (reply == null && opened) {
      whenTooSlow.run();
    }
    if (reply == null || reply.isEmpty()) {
      throw new IOException(other + " does not answer, or is too slow");
    }
    patienceNanos += bytesIn(reply.get()) * NANOS_PER_BYTE - (System.nanoTime() - began) / factor;
    return reply.get();
  }

  private static long bytesIn(Message message) {
    return switch (message) {
      case Copy part -> part.writes().length;
      case Message.Entries next ->
          next.entries().stream().mapToLong(entry -> entry.writes().length).sum();
      default -> 0;
    };
  }

  private final class Handler implements FrameHandler {
    @Override
    public void onOpen(Connection connection) {
      opened = true;
      opening.accept(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      onMessage(Packet.decode(frame).message());
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return Packet.MAX_REPLY_BYTES;
    }

    @Override
    public void onClose(Connection connection) {
      onMessage(null);
    }
  }
}
