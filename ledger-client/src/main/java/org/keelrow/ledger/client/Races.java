package org.keelrow.ledger.client;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

/**
 * Tells a slow replica from a slow line of the follower's own. While a stream lags, another replica
 * is now and then asked for the same blocks, and wins if it gets ahead. For one thread.
 */
final class Races implements AutoCloseable {
  private static final Duration FIRST_AFTER = Duration.ofSeconds(8);

  /** A race lasts for this part of the lag so far. The next starts when the lag has doubled. */
  private static final int ONE_PART_IN = 4;

  private static final long STREAM_ID = 2;

  private final Transport transport;
  private final Replicas replicas;
  private final Hash network;
  private final Caller followed;
  private long currentNanos = ViewClock.now();
  private long dueAtLagNanos = FIRST_AFTER.toNanos();
  private Caller rival;
  private @Nullable Race race;

  Races(Transport transport, Replicas replicas, Hash network, Caller followed) {
    this.transport = transport;
    this.replicas = replicas;
    this.network = network;
    this.followed = followed;
    this.rival = followed;
  }

  void onCurrent(long asOfNanos) {
    currentNanos = asOfNanos;
    if (ViewClock.now() - asOfNanos < FIRST_AFTER.toNanos()) {
      dueAtLagNanos = FIRST_AFTER.toNanos();
      close();
    }
  }

  /** Whether another replica has got past this height, and is now the one to use. */
  boolean isOvertaken(long height, Supplier<Request.Follow> rest) {
    long now = ViewClock.now();
    long lag = now - currentNanos;
    if (race != null && race.height > height) {
      replicas.move(followed, rival);
      return true;
    } else if (race != null && now - race.endNanos > 0) {
      close();
    } else if (race == null && lag > dueAtLagNanos) {
      dueAtLagNanos = 2 * lag;
      Caller next = replicas.after(rival);
      rival = next.equals(followed) ? replicas.after(next) : next;
      race = rival.equals(followed) ? null : new Race(rest.get(), now + lag / ONE_PART_IN);
    }
    return false;
  }

  @Override
  public void close() {
    if (race != null) {
      race.link.close();
      race = null;
    }
  }

  /** It keeps nothing but the height of the last whole block. */
  private final class Race implements FrameHandler {
    final long endNanos;
    final Link link;
    volatile long height = -1;

    Race(Request.Follow request, long endNanos) {
      this.endNanos = endNanos;
      this.link = transport.connectOccasionally(rival.endpoint(), this);
      link.send(Frames.request(STREAM_ID, network, request));
    }

    /** A replica itself refuses what a process is too old for. */
    @Override
    public boolean talksTo(Connection replica) {
      return replica.greeting().goesByEditions();
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      In in = new In(frame);
      if (Frames.readId(in) == STREAM_ID && in.flag() && !in.isDone()) {
        BlockPart part = BlockPart.read(in);
        if (part.last()) {
          height = part.height();
        }
      }
    }
  }
}
