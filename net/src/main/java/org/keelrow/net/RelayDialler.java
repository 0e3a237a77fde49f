package org.keelrow.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls one peer through its relays. As in a {@link Dial}, they start a moment apart and then race,
 * and the first through which the peer proves its identity wins. Runs on its link's thread.
 */
final class RelayDialler implements Link.Dialler {
  private static final Duration BETWEEN_RELAYS = Duration.ofMillis(250);

  /** So that mail for a peer that is switched off costs its relays little. */
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  private static final Duration SLOT_KEPT_AFTER_A_FAILURE = Duration.ofSeconds(4);

  private final RelayClient client;
  private final EventLoop loop;
  private final Duration headStart;
  private final @Nullable CallSlots slots;
  private final Supplier<List<Endpoint>> relays;
  private long notBeforeNanos = System.nanoTime();
  private boolean lastCallFailed;

  /** It is tried last, since a relay can let a handshake through and then hold back the rest. */
  private @Nullable Endpoint lastBroken;

  RelayDialler(
      RelayClient client,
      EventLoop loop,
      Duration headStart,
      @Nullable CallSlots slots,
      Supplier<List<Endpoint>> relays) {
    this.client = client;
    this.loop = loop;
    this.headStart = headStart;
    this.slots = slots;
    this.relays = relays;
  }

  @Override
  public Runnable dial(Link link, FrameHandler handler, Consumer<String> onEnd) {
    Call call = new Call(link.endpoint().fingerprint(), handler, onEnd);
    long wait = Math.max(headStart.toNanos(), notBeforeNanos - System.nanoTime());
    var _ = loop.schedule(call::begin, wait, NANOSECONDS);
    return call::close;
  }

  private final class Call {
    private final Fingerprint callee;
    private final FrameHandler handler;
    private final Consumer<String> onEnd;
    private final Set<Endpoint> tried = new HashSet<>();
    private final Map<Endpoint, Channel> open = new HashMap<>();
    private @Nullable Endpoint winner;
    private @Nullable CallSlots slotFrom;
    private int retries;
    private boolean over;

    Call(Fingerprint callee, FrameHandler handler, Consumer<String> onEnd) {
      this.callee = callee;
      this.handler = handler;
      this.onEnd = onEnd;
    }

    void begin() {
      if (slots == null) {
        advance();
      } else {
        slots.acquire(lastCallFailed, this::onSlot);
      }
    }

    private void onSlot() {
      slotFrom = slots;
      if (over) {
        releaseSlot(Duration.ZERO);
      }
      advance();
    }

    private void advance() {
      if (over || winner != null) {
        return;
      }
      List<Endpoint> inTurn = new ArrayList<>(client.worthAsking(relays.get()));
      Collections.rotate(inTurn, -1 - inTurn.indexOf(lastBroken));
      for (Endpoint relay : inTurn) {
        if (!client.hasFailed(relay) && tried.add(relay)) {
          attempt(relay);
          return;
        }
      }
      for (Endpoint relay : client.failedAmong(inTurn)) {
        if (retries < RelayClient.RETRIED && tried.add(relay)) {
          retries++;
          attempt(relay);
          return;
        }
      }
      if (open.isEmpty()) {
        notBeforeNanos = System.nanoTime() + AFTER_A_FAILURE.toNanos();
        lastCallFailed = !tried.isEmpty();
        releaseSlot(lastCallFailed ? SLOT_KEPT_AFTER_A_FAILURE : Duration.ZERO);
        end();
      }
    }

    void close() {
      over = true;
      releaseSlot(Duration.ZERO);
      List.copyOf(open.values()).forEach(Channel::close);
    }

    private void attempt(Endpoint relay) {
      Channel tunnel = client.call(relay, callee, peer -> admit(relay, peer), handler);
      open.put(relay, tunnel);
      var next = loop.schedule(this::advance, BETWEEN_RELAYS.toNanos(), NANOSECONDS);
      tunnel
          .closeFuture()
          .addListener(
              _ -> {
                next.cancel(false);
                onClosed(relay, tunnel);
              });
    }

    private boolean admit(Endpoint relay, Fingerprint peer) {
      if (winner != null || !peer.equals(callee)) {
        return false;
      }
      winner = relay;
      lastCallFailed = false;
      releaseSlot(Duration.ZERO);
      Channel won = open.get(relay);
      open.values().stream().filter(other -> !other.equals(won)).toList().forEach(Channel::close);
      return true;
    }

    private void onClosed(Endpoint relay, Channel tunnel) {
      open.remove(relay);
      if (!relay.equals(winner)) {
        Transport.execute(loop, this::advance);
        return;
      }
      if (FrameReader.failureOf(tunnel) != null) {
        lastBroken = relay;
      }
      end();
    }

    private void releaseSlot(Duration after) {
      if (slotFrom != null && !loop.isShuttingDown()) {
        var _ = loop.schedule(slotFrom::release, after.toNanos(), NANOSECONDS);
        slotFrom = null;
      }
    }

    private void end() {
      if (!over) {
        over = true;
        onEnd.accept("no relay reaches it");
      }
    }
  }
}
