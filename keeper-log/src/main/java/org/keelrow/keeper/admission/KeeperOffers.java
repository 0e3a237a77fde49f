package org.keelrow.keeper.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;

/** Asks keepers what they offer, all at once, and chooses among them. */
public final class KeeperOffers {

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
    return Exchange.withAll(
        transport, keepers, _ -> call.encode(), frame -> In.decode(frame, KeeperOffer::read));
  }
}
