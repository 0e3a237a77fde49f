package org.keelrow.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.MapMaker;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Signer;

/**
 * Tells a replica from a copy of its key. A caller shows a {@link Pass}, and is proven only while
 * the process that answers at its seat's address owns that.
 */
final class DialBack {
  static final String UNPROVEN =
      "the replica at the address of this key's seat has not vouched for this connection";

  private static final long ASK_AGAIN_MS = 100;

  /** Callers have been refused from one time to another, with no longer gap than a call's limit. */
  private record Doubt(String host, long firstNanos, long lastNanos) {
    boolean isOver() {
      return System.nanoTime() - lastNanos > ReplicaLinks.CALL_LIMIT.toNanos();
    }

    boolean hasLasted() {
      return !isOver() && lastNanos - firstNanos > ReplicaLinks.CALL_LIMIT.toNanos();
    }
  }

  /** What has been learnt of a seat's address. */
  private static final class Place {
    final AtomicBoolean asking = new AtomicBoolean();
    volatile @Nullable Blob process;
    volatile @Nullable Doubt doubt;
  }

  private final Signer process = Ed25519.SCHEME.signer(secret());
  private final Map<Caller, Place> places = new MapMaker().weakKeys().makeMap();
  private final Fingerprint self;
  private final Supplier<List<Caller>> replicas;

  /**
   * @param replicas gives the others that have seats
   */
  DialBack(Fingerprint self, Supplier<List<Caller>> replicas) {
    this.self = self;
    this.replicas = replicas;
  }

  private static byte[] secret() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  Pass shownTo(Fingerprint peer) {
    return Pass.of(process, peer);
  }

  boolean isMeant(Pass pass) {
    return pass.isFor(self);
  }

  Blob process() {
    return process.publicKey();
  }

  /** If the caller is not proven, this asks about it, so that a later call may succeed. */
  boolean proves(Caller holder, String host, Pass pass) {
    Place place = places.computeIfAbsent(holder, _ -> new Place());
    if (holder.isConnected() && pass.process().equals(place.process)) {
      return true;
    }
    long now = System.nanoTime();
    place.doubt =
        new Doubt(
            host, place.doubt instanceof Doubt old && !old.isOver() ? old.firstNanos : now, now);
    if (holder.isConnected() && place.asking.compareAndSet(false, true)) {
      var _ =
          holder
              .call(new Request.AskProcess(), Pass::processIn, ReplicaLinks.CALL_LIMIT)
              .thenAccept(named -> place.process = named);
      CompletableFuture.delayedExecutor(ASK_AGAIN_MS, MILLISECONDS)
          .execute(() -> place.asking.set(false));
    }
    return false;
  }

  @Nullable Problem problem() {
    for (Caller holder : replicas.get()) {
      if (places.get(holder) instanceof Place place
          && place.doubt instanceof Doubt doubt
          && doubt.hasLasted()) {
        return Problem.warning(
            "replica_unproven",
            "is called from %s with the key of the replica at %s, which does not vouch for that caller, so it takes no part. If it is that replica, let it be dialled there. If not, replace the replica"
                .formatted(doubt.host, holder.endpoint().address()));
      }
    }
    return null;
  }
}
