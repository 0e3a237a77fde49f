package org.keelrow.net;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/** How many keepers a node has. With either number, any two quorums share two keepers. */
public final class KeeperCount {
  public static final int USUAL = 4;

  /** For two in each of three sites. */
  public static final int MOST = 6;

  /** As releases up to 0.6.0 had it. A save then needs all of them. */
  public static final int BEFORE_UPGRADE = 3;

  private KeeperCount() {}

  public static boolean isAllowed(int count) {
    return count == USUAL || count == MOST;
  }

  /** The same, but also true for the list of a node that is yet to get its fourth keeper. */
  static boolean canRunOn(List<Endpoint> keepers) {
    long count = keepers.stream().map(Endpoint::fingerprint).distinct().count();
    return count == keepers.size() && (count == BEFORE_UPGRADE || isAllowed(keepers.size()));
  }

  /** Whether these names or fingerprints can be those of one node's keepers. */
  public static boolean isAllowed(Collection<?> keepers) {
    return isAllowed(keepers.size()) && Set.copyOf(keepers).size() == keepers.size();
  }
}
