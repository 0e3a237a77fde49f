package org.keelrow.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where one dial may find one host: at what its name resolves to, and where it last answered. */
final class Candidates {
  private static final int MOST = 8;

  final Address address;
  final CompletableFuture<List<InetAddress>> lookUp;

  private final AddressBook book;
  private final String key;
  private final Link.Kind kind;
  private volatile List<InetAddress> inVain = List.of();

  Candidates(Resolver resolver, Address address, String key, Link.Kind kind) {
    this.address = address;
    this.lookUp = resolver.lookUp(address, kind.isConfigured() || kind == Link.Kind.PROBE);
    this.book = resolver.book;
    this.key = key;
    this.kind = kind;
  }

  /** An endpoint's key in the {@link AddressBook}. */
  static String keyOf(Endpoint endpoint) {
    return endpoint.fingerprint() + "@" + endpoint.address();
  }

  /** What the name service has said, if it has answered. */
  @Nullable List<InetAddress> answer() {
    return lookUp.isDone() ? lookUp.join() : null;
  }

  /**
   * Those known by now, best first. A name that has moved goes before the last address, where an
   * old copy may still answer, but only one of its addresses does, since all may be wrong.
   */
  List<InetSocketAddress> now() {
    List<InetAddress> all = new ArrayList<>(lookUp.getNow(List.of()));
    InetAddress last = usesBook() ? book.get(key) : null;
    if (last != null) {
      all.add(all.remove(last) || all.isEmpty() ? 0 : 1, last);
    }
    return all.stream().limit(MOST).map(ip -> new InetSocketAddress(ip, address.port())).toList();
  }

  /** Notes where the peer proved its identity, and returns whether the name had led there. */
  boolean onAnswered(InetSocketAddress at) {
    if (at.isUnresolved() || !usesBook()) {
      return true;
    }
    book.put(key, at.getAddress(), kind.isConfigured());
    List<InetAddress> named = lookUp.getNow(List.of());
    if (named.contains(at.getAddress())) {
      return true;
    }
    inVain = named;
    return false;
  }

  /** Whether a later answer has no address beyond those that did not lead to the peer. */
  boolean wereInVain(List<InetAddress> answer) {
    return inVain.containsAll(answer);
  }

  private boolean usesBook() {
    return kind != Link.Kind.PROBE && address.literal() == null;
  }
}
