package org.keelrow.keeper;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;

/** The nodes that a keeper serves, each with its two other keepers. Nobody else may connect. */
record Roster(
    Map<Fingerprint, List<Endpoint>> peersByNode,
    Set<Fingerprint> admitted,
    Map<Fingerprint, Integer> quotasMb) {
  static final int NOT_A_PEER = -1;

  /** Throws {@link IllegalArgumentException} unless each node has two other keepers. */
  static Roster of(List<Served> nodes, Fingerprint self) {
    Map<Fingerprint, List<Endpoint>> peersByNode = new HashMap<>();
    Set<Fingerprint> admitted = new HashSet<>();
    Map<Fingerprint, Integer> quotasMb = new HashMap<>();
    for (Served node : nodes) {
      List<Endpoint> peers =
          node.keepers().stream().filter(keeper -> !keeper.fingerprint().equals(self)).toList();
      if (peers.size() != Replica.PEERS
          || peers.getFirst().fingerprint().equals(peers.getLast().fingerprint())) {
        throw new IllegalArgumentException(
            "serves: node " + node.fingerprint().brief() + " needs two other keepers");
      }
      peersByNode.put(node.fingerprint(), peers);
      admitted.add(node.fingerprint());
      if (node.quotaMb() != null) {
        quotasMb.put(node.fingerprint(), node.quotaMb());
      }
      peers.forEach(peer -> admitted.add(peer.fingerprint()));
    }
    return new Roster(Map.copyOf(peersByNode), Set.copyOf(admitted), Map.copyOf(quotasMb));
  }

  boolean serves(Fingerprint node) {
    return peersByNode.containsKey(node);
  }

  List<Endpoint> peers(Fingerprint node) {
    return peersByNode.getOrDefault(node, List.of());
  }

  /** Which of the node's other keepers this is, or {@link #NOT_A_PEER}. */
  int peerIndex(Fingerprint node, Fingerprint keeper) {
    return peers(node).stream().map(Endpoint::fingerprint).toList().indexOf(keeper);
  }
}
