package org.keelrow.cli.network;

import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/** A process's card, {@code FINGERPRINT@HOST:PORT}: all that others need in order to reach it. */
public final class Cards {
  private Cards() {}

  public static Endpoint parse(String card) {
    String[] parts = card.split("@", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException("'" + card + "' is not a card, FINGERPRINT@HOST:PORT");
    }
    return new Endpoint(Address.parse(parts[1]), Fingerprint.parse(parts[0]));
  }

  static String of(Endpoint endpoint) {
    return endpoint.fingerprint() + "@" + endpoint.address();
  }
}
