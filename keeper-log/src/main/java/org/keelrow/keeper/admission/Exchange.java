package org.keelrow.keeper.admission;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;

/** One question to a keeper that need not know the caller, and its one answer. */
final class Exchange<T> implements FrameHandler {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long POLL_MS = 20;

  private final Function<byte[], T> decoder;
  private final Link link;
  private volatile @Nullable T reply;
  private volatile boolean closed;

  private Exchange(Transport transport, Endpoint keeper, Function<byte[], T> decoder) {
    this.decoder = decoder;
    this.link = transport.connectOnDemand(keeper, this);
  }

  /** Asks all at once, and gives the replies of those that answer, in the order given. */
  static <T> Map<Endpoint, T> withAll(
      Transport transport,
      List<Endpoint> keepers,
      Function<Endpoint, byte[]> question,
      Function<byte[], T> decoder)
      throws InterruptedException {
    List<Exchange<T>> exchanges =
        keepers.stream().map(keeper -> new Exchange<>(transport, keeper, decoder)).toList();
    try {
      exchanges.forEach(each -> each.link.send(question.apply(each.link.endpoint())));
      long giveUp = System.nanoTime() + PATIENCE.toNanos();
      while (!exchanges.stream().allMatch(Exchange::isOver) && System.nanoTime() - giveUp < 0) {
        Thread.sleep(POLL_MS);
      }
      Map<Endpoint, T> replies = new LinkedHashMap<>();
      for (Exchange<T> exchange : exchanges) {
        if (exchange.reply instanceof T reply) {
          replies.put(exchange.link.endpoint(), reply);
        }
      }
      return replies;
    } finally {
      exchanges.forEach(exchange -> exchange.link.close());
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    reply = decoder.apply(frame);
  }

  @Override
  public void onClose(Connection connection) {
    closed = true;
  }

  @Override
  public int maxFrameBytes(Fingerprint peer) {
    return Packet.MAX_SUMMARY_BYTES;
  }

  private boolean isOver() {
    return reply != null || closed || link.failure() != null;
  }
}
