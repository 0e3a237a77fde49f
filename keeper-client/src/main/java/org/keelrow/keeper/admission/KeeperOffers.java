package org.keelrow.keeper.admission;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;

/** Asks keepers what they offer, all at once, and chooses among them. */
public final class KeeperOffers {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long POLL_MS = 20;

  private KeeperOffers() {}

  /** The offers of those that answer, in the order given. */
  public static Map<Endpoint, KeeperOffer> ask(Transport transport, List<Endpoint> keepers)
      throws InterruptedException {
    return call(transport, keepers, new OfferCall(null));
  }

  /** The same, once each has decided on the application. */
  public static Map<Endpoint, KeeperOffer> apply(
      Transport transport, List<Endpoint> keepers, Application application)
      throws InterruptedException {
    return call(transport, keepers, new OfferCall(application));
  }

  /** One keeper of each operator that has a place, those with the most places first. */
  public static List<Endpoint> ofDifferentOperators(Map<Endpoint, KeeperOffer> offers) {
    Set<String> operators = new HashSet<>();
    Set<Fingerprint> identities = new HashSet<>();
    List<Endpoint> chosen = new ArrayList<>();
    List<Map.Entry<Endpoint, KeeperOffer>> roomiest = new ArrayList<>(offers.entrySet());
    roomiest.sort(Comparator.comparingInt(offer -> -offer.getValue().places()));
    for (var offer : roomiest) {
      Endpoint keeper = offer.getKey();
      if (offer.getValue().places() > 0
          && identities.add(keeper.fingerprint())
          && operators.add(offer.getValue().operatorAt(keeper))) {
        chosen.add(keeper);
      }
    }
    return chosen;
  }

  private static Map<Endpoint, KeeperOffer> call(
      Transport transport, List<Endpoint> keepers, OfferCall call) throws InterruptedException {
    List<Exchange> exchanges =
        keepers.stream().map(keeper -> new Exchange(transport, keeper)).toList();
    try {
      exchanges.forEach(exchange -> exchange.link.send(call.encode()));
      long giveUp = System.nanoTime() + PATIENCE.toNanos();
      while (!exchanges.stream().allMatch(Exchange::isOver) && System.nanoTime() - giveUp < 0) {
        Thread.sleep(POLL_MS);
      }
      Map<Endpoint, KeeperOffer> offers = new LinkedHashMap<>();
      for (Exchange exchange : exchanges) {
        if (exchange.reply instanceof KeeperOffer offer) {
          offers.put(exchange.link.endpoint(), offer);
        }
      }
      return offers;
    } finally {
      exchanges.forEach(exchange -> exchange.link.close());
    }
  }

  private static final class Exchange implements FrameHandler {
    final Link link;
    volatile @Nullable KeeperOffer reply;
    private volatile boolean closed;

    Exchange(Transport transport, Endpoint keeper) {
      link = transport.connectOnDemand(keeper, this);
    }

    boolean isOver() {
      return reply != null || closed || link.failure() != null;
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      reply = In.decode(frame, KeeperOffer::read);
    }

    @Override
    public void onClose(Connection connection) {
      closed = true;
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return OfferCall.MAX_BYTES;
    }
  }
}
