package org.keelrow.ledger;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Profile;

/**
 * Whose keepers are proven to follow the ledger, by all that the replicas report. Anyone can follow
 * an account, and former keepers still do. So only a member's own node can say who they are now.
 */
final class Attendance {
  private final SetMultimap<Fingerprint, List<Endpoint>> listsByNode = HashMultimap.create();
  private final Set<Fingerprint> following = new HashSet<>();

  Attendance(List<KeeperRoll.Report> reports) {
    for (KeeperRoll.Report report : reports) {
      report.listed().forEach(one -> listsByNode.put(one.node(), one.keepers()));
      following.addAll(report.following());
    }
  }

  /** Two copies of a node may differ for a moment, and then both lists must do. */
  boolean isDefended(Profile member) {
    Set<List<Endpoint>> lists = listsByNode.get(Fingerprint.of(member.node().encode()));
    return !lists.isEmpty() && lists.stream().allMatch(this::mostFollow);
  }

  /** Two majorities of four or six share two keepers, of which one may lie. */
  private boolean mostFollow(List<Endpoint> keepers) {
    return 2 * keepers.stream().map(Endpoint::fingerprint).filter(following::contains).count()
        > keepers.size();
  }
}
