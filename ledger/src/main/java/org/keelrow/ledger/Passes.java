package org.keelrow.ledger;

import com.google.common.collect.MapMaker;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Tells a replica from a copy of its key. A replica shows each other one a secret that is on no
 * disk, and the other checks it by dialling the seat's address.
 */
final class Passes {
  static final String UNPROVEN =
      "the replica at the address of this key's seat has not vouched for this connection";

  /** What has been learnt of a seat's address. */
  private static final class Place {
    final AtomicBoolean asking = new AtomicBoolean();
    volatile @Nullable Hash passHash;
    volatile @Nullable String host;
  }

  private final byte[] secret = new byte[32];
  private final Map<Caller, Place> places = new MapMaker().weakKeys().makeMap();

  Passes() {
    new SecureRandom().nextBytes(secret);
  }

  Hash shownTo(Fingerprint peer) {
    return Hash.of(new Out().bytes(secret).bytes(peer.bytes()));
  }

  static Hash hashOf(Hash pass) {
    return Hash.of(pass.encode());
  }

  /**
   * Whether the process at this holder's address has that pass or, while none answers there, the
   * connection comes from its host. If not, it asks, so that a later call may succeed.
   */
  boolean proves(Caller holder, String host, @Nullable Hash pass) {
    Place place = places.computeIfAbsent(holder, _ -> new Place());
    if (pass != null && hashOf(pass).equals(place.passHash)) {
      return true;
    }
    if (place.asking.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> ask(holder, place));
    }
    return !holder.isConnected() && host.equals(place.host);
  }

  private static void ask(Caller holder, Place place) {
    var answered =
        holder
            .call(new Request.AskPass(), Hash::read, ReplicaLinks.CALL_LIMIT)
            .thenAccept(hash -> place.passHash = hash);
    InetAddress found = holder.endpoint().address().resolve().getAddress();
    if (found != null) {
      place.host = found.getHostAddress();
    }
    var _ = answered.whenComplete((_, _) -> place.asking.set(false));
  }
}
