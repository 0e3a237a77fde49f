package org.keelrow.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.MapMaker;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;

/**
 * Tells a replica from a copy of its key. A caller shows a {@link Pass}, and is proven if the
 * process at its seat's address owns that. While none answers there, a caller is proven if
 *
 * <ul>
 *   <li>it calls from that address's host, where it could as well listen;
 *   <li>it {@link Proofs#continues} the last one that was proven;
 *   <li>another replica has proved its process; or
 *   <li>the ledger is being founded, so that there is nothing to steal.
 * </ul>
 */
final class Passes {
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

    /** The process that each replica, when it was dialled, named for this seat. */
    final Map<Endpoint, Blob> named = new ConcurrentHashMap<>();

    volatile List<String> hosts = List.of();
    volatile @Nullable Doubt doubt;
  }

  private final Signer process = Ed25519.SCHEME.signer(secret());
  private final Map<Caller, Place> places = new MapMaker().weakKeys().makeMap();
  private final Fingerprint self;
  private final Supplier<List<Caller>> replicas;
  private final Proofs proofs;

  /**
   * @param replicas gives the others that have seats
   */
  Passes(Path file, Fingerprint self, Supplier<List<Caller>> replicas) {
    this.proofs = new Proofs(file, Hash.of(secret()));
    this.self = self;
    this.replicas = replicas;
  }

  private static byte[] secret() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  Pass shownTo(Fingerprint peer) {
    return Pass.of(process, proofs.folderSecret, peer);
  }

  boolean isMeant(Pass pass) {
    return pass.isFor(self);
  }

  /** The process that this replica vouches for as that identity's. */
  @Nullable Blob processOf(Fingerprint identity) {
    return identity.equals(self)
        ? process.publicKey()
        : replicas.get().stream()
            .map(Caller::endpoint)
            .filter(card -> card.fingerprint().equals(identity))
            .findAny()
            .map(proofs::processOf)
            .orElse(null);
  }

  /** If the caller is not proven, this asks about it, so that a later call may succeed. */
  boolean proves(Caller holder, String host, Pass pass, boolean founding) {
    Place place = places.computeIfAbsent(holder, _ -> new Place());
    var caller = new Proofs.Proof(holder.endpoint(), host, pass);
    boolean answers = holder.isConnected();
    if (answers
        ? pass.process().equals(place.named.get(holder.endpoint()))
        : place.hosts.contains(host)
            || proofs.continues(caller)
            || place.named.containsValue(pass.process())
            || founding) {
      proofs.add(caller);
      return true;
    }
    long now = System.nanoTime();
    place.doubt =
        new Doubt(
            host, place.doubt instanceof Doubt old && !old.isOver() ? old.firstNanos : now, now);
    if (place.asking.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> ask(holder.endpoint(), answers ? List.of(holder) : replicas.get(), place));
    }
    return false;
  }

  private static void ask(Endpoint card, List<Caller> witnesses, Place place) {
    var question = new Request.AskProcess(card);
    for (Caller witness : witnesses) {
      var _ =
          witness
              .call(question, in -> in.maybe(Pass::processIn), ReplicaLinks.CALL_LIMIT)
              .thenAccept(named -> place.named.compute(witness.endpoint(), (_, _) -> named));
    }
    place.hosts = card.address().resolveAll().stream().map(InetAddress::getHostAddress).toList();
    CompletableFuture.delayedExecutor(ASK_AGAIN_MS, MILLISECONDS)
        .execute(() -> place.asking.set(false));
  }

  /** A seat whose card has changed must be proven afresh. */
  void keepOnly(Collection<Endpoint> cards) {
    proofs.keepOnly(cards);
  }

  void save() {
    proofs.save();
  }

  @Nullable Problem problem() {
    for (Caller holder : replicas.get()) {
      if (places.get(holder) instanceof Place place
          && place.doubt instanceof Doubt doubt
          && doubt.hasLasted()) {
        return Problem.warning(
            "replica_unproven",
            "is called from %s with the key of the replica at %s, which does not vouch for that caller, so it may not lead. If it is that replica, let it be dialled or list it at the host that it calls from. If not, replace the replica"
                .formatted(doubt.host, holder.endpoint().address()));
      }
    }
    return null;
  }
}
