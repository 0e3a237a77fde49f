package org.keelrow.node;

import static java.util.Comparator.comparingLong;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;

/**
 * Which relays a node has. It and its callers each work that out from the directory, so nothing is
 * set or published. Relays are the nodes of the oldest hubs, which a crowd of new accounts cannot
 * displace, and rendezvous hashing spreads the members over them. Later hubs follow, for when too
 * few of those answer.
 */
final class RelayChoice {
  static final int POOL = 64;

  private static final int MOST_HUBS = 16 * POOL;
  private static final int MOST_OTHERS = 8;
  private static final Duration REREAD_AFTER = Duration.ofSeconds(10);

  /** Its rank depends on the seed, and so not on an identity or address that it could choose. */
  private record Relay(Endpoint endpoint, long seed) {}

  private final IntFunction<@Nullable Profile> profiles;
  private final Supplier<List<List<Relay>>> pools;

  /**
   * @param profiles by account, and null past the last
   */
  RelayChoice(IntFunction<@Nullable Profile> profiles) {
    this.profiles = profiles;
    this.pools = Suppliers.memoizeWithExpiration(this::readPools, REREAD_AFTER);
  }

  static RelayChoice from(Directory directory) {
    return new RelayChoice(
        account ->
            directory.listing(account) instanceof Status.Listing listed ? listed.profile() : null);
  }

  /** A node's relays, in the order in which to try them. */
  List<Endpoint> of(Fingerprint node) {
    return pools.get().stream()
        .flatMap(pool -> pool.stream().sorted(comparingLong(relay -> rank(node, relay))))
        .map(Relay::endpoint)
        .filter(relay -> !relay.fingerprint().equals(node))
        .distinct()
        .toList();
  }

  /** Other nodes come last, so that ends can still talk when the hubs are gone. */
  private List<List<Relay>> readPools() {
    return Stream.concat(
            Lists.partition(oldest(true, MOST_HUBS), POOL).stream(),
            Stream.of(oldest(false, MOST_OTHERS)))
        .toList();
  }

  private static long rank(Fingerprint node, Relay relay) {
    return Hashing.sipHash24(relay.seed, 0).hashBytes(node.bytes()).asLong();
  }

  private List<Relay> oldest(boolean hubs, int most) {
    List<Relay> relays = new ArrayList<>();
    Set<Endpoint> seen = new HashSet<>();
    for (int account = 0;
        relays.size() < most && profiles.apply(account) instanceof Profile profile;
        account++) {
      if ((profile.offer() != null) == hubs) {
        List<Endpoint> copies = Peer.copiesOf(profile);
        for (Endpoint copy : copies) {
          if (copy.address().canBeDialled() && seen.add(copy)) {
            relays.add(new Relay(copy, 2L * account + copies.indexOf(copy)));
          }
        }
      }
    }
    return relays;
  }
}
