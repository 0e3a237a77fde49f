package org.keelrow.keeper.quorum;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * Which keepers vote on a log. Each entry's seal names them, and everyone obeys the last entry that
 * it holds. While they change there are two lists, and every rule needs both.
 *
 * @param next empty unless the list is changing
 */
public record Membership(List<Endpoint> keepers, List<Endpoint> next) implements Writable {
  public static final int FEWEST = 3;
  public static final int MOST = 6;

  /** Both lists, and one that the node's config asks for. */
  public static final int MOST_NAMED = 4 * MOST;

  /** That of an empty log, and of one that a release before 0.7 wrote. It has no quorum. */
  public static final Membership NONE = new Membership(List.of());

  private static final int MAX_HOST_BYTES = 255;

  public Membership {
    keepers = List.copyOf(keepers);
    next = List.copyOf(next);
  }

  public Membership(List<Endpoint> keepers) {
    this(keepers, List.of());
  }

  /** The fewest of so many keepers such that any two quorums share two. */
  public static int quorum(int keepers) {
    return Math.min(keepers, (keepers + 3) / 2);
  }

  /** Each keeper once, at the first address that is given for it. */
  public static List<Endpoint> union(List<Endpoint> first, List<Endpoint> second) {
    Map<Fingerprint, Endpoint> all = new LinkedHashMap<>();
    first.forEach(keeper -> all.putIfAbsent(keeper.fingerprint(), keeper));
    second.forEach(keeper -> all.putIfAbsent(keeper.fingerprint(), keeper));
    return List.copyOf(all.values());
  }

  public static Membership read(In in) {
    return new Membership(readList(in), readList(in));
  }

  public static List<Endpoint> readList(In in) {
    return in.list(MOST_NAMED, Membership::readKeeper);
  }

  public static Out putList(Out out, List<Endpoint> keepers) {
    out.count(keepers.size());
    for (Endpoint keeper : keepers) {
      Address address = keeper.address();
      out.text(address.host()).count(address.port()).raw(keeper.fingerprint().bytes());
    }
    return out;
  }

  public boolean isNone() {
    return keepers.isEmpty();
  }

  public boolean isJoint() {
    return !next.isEmpty();
  }

  public List<Endpoint> all() {
    return isJoint() ? union(next, keepers) : keepers;
  }

  public boolean includes(Fingerprint keeper) {
    return count(keepers, keeper::equals) + count(next, keeper::equals) > 0;
  }

  public boolean isQuorum(Predicate<Fingerprint> these) {
    return !isNone()
        && count(keepers, these) >= quorum(keepers.size())
        && count(next, these) >= quorum(next.size());
  }

  /** Whether these are half of each list, so that one of them is in any quorum. */
  public boolean isHalf(Predicate<Fingerprint> these) {
    return !isNone()
        && 2 * count(keepers, these) >= keepers.size()
        && 2 * count(next, these) >= next.size();
  }

  public boolean isAll(Predicate<Fingerprint> these) {
    return !isNone() && count(keepers, these) + count(next, these) == keepers.size() + next.size();
  }

  @Override
  public void write(Out out) {
    putList(putList(out, keepers), next);
  }

  private static int count(List<Endpoint> list, Predicate<Fingerprint> these) {
    int count = 0;
    for (Endpoint keeper : list) {
      count += these.test(keeper.fingerprint()) ? 1 : 0;
    }
    return count;
  }

  private static Endpoint readKeeper(In in) {
    String host = in.text(MAX_HOST_BYTES);
    Malformed.unless(!host.isBlank(), "a keeper has no host");
    return new Endpoint(
        new Address(host, (int) in.upTo(Character.MAX_VALUE)),
        Fingerprint.of(in.raw(Fingerprint.BYTES)));
  }
}
