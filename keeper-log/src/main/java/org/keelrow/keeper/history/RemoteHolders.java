package org.keelrow.keeper.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;

/**
 * A log's keepers as holders. Each is dialled when it is first asked, on a connection of its own.
 */
public final class RemoteHolders implements AutoCloseable {
  private static final long WAIT_MS = 5000;

  /** A keeper gets one second more for each 250 kB. */
  private static final long BYTES_PER_MS = 250;

  /** A quarter of a megabit a second. */
  private static final long SLOWEST_BYTES_PER_MS = 32;

  private static final long POLL_MS = 50;

  /** A keeper that cannot send this much in one wait makes no progress. */
  private static final int LEAST_PIECE_BYTES = 64 << 10;

  private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Transport transport;
  private final Fingerprint log;
  private final Consumer<Connection> opening;
  private final Map<Fingerprint, Remote> holders = new LinkedHashMap<>();
  private long putBytesPerMs = BYTES_PER_MS;

  /** For reading only. */
  public RemoteHolders(Transport transport, Fingerprint log, List<Endpoint> keepers) {
    this(transport, log, _ -> {}, keepers);
  }

  public RemoteHolders(Transport transport, LogKey key, List<Endpoint> keepers) {
    this(transport, key.id(), key::showTo, keepers);
  }

  private RemoteHolders(
      Transport transport, Fingerprint log, Consumer<Connection> opening, List<Endpoint> keepers) {
    this.opening = opening;
    this.transport = transport;
    this.log = log;
    keepers.forEach(keeper -> holders.putIfAbsent(keeper.fingerprint(), new Remote(keeper)));
  }

  /**
   * Gives each put the time that the slowest line needs. A keeper that stalls gets that too, so it
   * is only for when the quick ones have been too few.
   */
  public RemoteHolders patientIf(boolean needed) {
    putBytesPerMs = needed ? SLOWEST_BYTES_PER_MS : BYTES_PER_MS;
    return this;
  }

  /** A round between them and this disk. An interrupt fails every call to them. */
  public Copies and(Holder.Local own) {
    return new Copies(own, holders, System::nanoTime);
  }

  @Override
  public void close() {
    holders.values().stream().flatMap(one -> Stream.ofNullable(one.link)).forEach(Link::close);
  }

  private final class Remote implements Holder, FrameHandler {
    private final Endpoint keeper;
    private final BlockingQueue<byte[]> replies = new ArrayBlockingQueue<>(1);
    private @Nullable Link link;
    private volatile boolean closed;

    Remote(Endpoint keeper) {
      this.keeper = keeper;
    }

    @Override
    public Set<SegmentName> names() throws IOException {
      try {
        return SegmentCall.namesIn(call(new SegmentCall.Names(), 0));
      } catch (Malformed e) {
        throw new IOException(e);
      }
    }

    /** Each piece has its own wait. Pieces grow while they come quickly, to save round trips. */
    @Override
    public byte @Nullable [] read(SegmentName name, int offset, int length) throws IOException {
      ByteBuffer all = ByteBuffer.allocate(length);
      for (int most = LEAST_PIECE_BYTES; all.hasRemaining(); ) {
        int asked = Math.min(most, all.remaining());
        long began = System.nanoTime();
        byte[] piece = readPiece(name, offset + all.position(), asked);
        if (piece == null || piece.length != asked) {
          return null;
        }
        all.put(piece);
        most =
            System.nanoTime() - began < QUICK_NANOS
                ? 2 * asked
                : Math.max(LEAST_PIECE_BYTES, asked / 2);
      }
      return all.array();
    }

    private byte @Nullable [] readPiece(SegmentName name, int offset, int length)
        throws IOException {
      try {
        return SegmentCall.bytesIn(
            call(new SegmentCall.Read(name, offset, length), length / BYTES_PER_MS));
      } catch (Malformed e) {
        throw new IOException(e);
      }
    }

    @Override
    public void put(long number, byte[] segment) throws IOException {
      var _ = call(new SegmentCall.Put(number, new Blob(segment)), segment.length / putBytesPerMs);
    }

    @Override
    public void onOpen(Connection connection) {
      opening.accept(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (!replies.offer(frame)) {
        connection.close();
      }
    }

    @Override
    public void onClose(Connection connection) {
      closed = true;
    }

    private byte[] call(SegmentCall.Verb verb, long carryingMs) throws IOException {
      link = link == null ? transport.connectOnDemand(keeper, this) : link;
      link.send(new SegmentCall(log, verb).encode());
      try {
        long left = WAIT_MS + carryingMs;
        for (; left > 0 && !closed && link.failure() == null; left -= POLL_MS) {
          byte[] reply = replies.poll(POLL_MS, TimeUnit.MILLISECONDS);
          if (reply != null) {
            return reply;
          }
        }
      } catch (InterruptedException closing) {
        Thread.currentThread().interrupt();
      }
      throw new IOException("keeper " + keeper + " refuses, or does not answer");
    }
  }
}
