package org.keelrow.ledger;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** Who follows this replica, and the latest edition that each one's program can read. */
final class Followers {
  static final int MOST_NAMED = 3;

  private static final int MOST_REMEMBERED = 32_768;
  private static final int MAX_NAME_BYTES = 1024;

  /**
   * What one replica knows of its followers.
   *
   * @param lacking names some that follow it now, and could not follow the edition
   * @param able the identities of those that can, which may since have left
   */
  record Report(List<String> lacking, List<Hash> able) implements Writable {
    static Report read(In in) {
      return new Report(
          in.list(MOST_NAMED, name -> name.text(MAX_NAME_BYTES)),
          in.list(MOST_REMEMBERED, Hash::read));
    }

    @Override
    public void write(Out out) {
      lacking.forEach(out.count(lacking.size())::text);
      out.list(able);
    }
  }

  private final Map<Connection, Integer> editions = new ConcurrentHashMap<>();

  /** Those that have come with this program's latest edition since it started. Guarded by this. */
  private final SequencedSet<Fingerprint> upToDate = new LinkedHashSet<>();

  synchronized void add(Connection follower, int edition) {
    editions.put(follower, edition);
    upToDate.remove(follower.peer());
    if (edition >= Edition.LATEST) {
      upToDate.add(follower.peer());
    }
    if (upToDate.size() > MOST_REMEMBERED) {
      upToDate.removeFirst();
    }
  }

  void remove(Connection follower) {
    editions.remove(follower);
  }

  synchronized Report report(int edition) {
    return new Report(
        editions.entrySet().stream()
            .filter(each -> each.getValue() < edition)
            .map(each -> each.getKey().peer().brief() + " at " + each.getKey().host())
            .distinct()
            .limit(MOST_NAMED)
            .toList(),
        upToDate.stream().map(node -> In.decode(node.bytes(), Hash::read)).toList());
  }
}
