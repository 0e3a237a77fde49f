package org.keelrow.ledger.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * Writes {@link Seats} as Ratis's groups of peers, and reads them back. A peer's address holds the
 * version and its seat. The founders' group has no addresses, since only configs name its holders.
 */
final class Groups {
  private Groups() {}

  static List<RaftPeer> peersOf(Seats seats) {
    return seats.seats().stream().map(seat -> peerOf(seats.version(), seat)).toList();
  }

  private static RaftPeer peerOf(long version, Seats.Seat seat) {
    var peer = RaftPeer.newBuilder().setId(PeerRpc.id(seat.number()));
    if (version > 0) {
      peer.setAddress(HexFormat.of().formatHex(new Out().count(version).put(seat).toBytes()));
    }
    return peer.build();
  }

  static RaftConfigurationProto entryOf(Seats seats) {
    return RaftConfigurationProto.newBuilder()
        .addAllPeers(ProtoUtils.toRaftPeerProtos(peersOf(seats)))
        .build();
  }

  /** Nothing for the founders' group, or for none. */
  static Optional<Seats> seatsOf(Collection<RaftPeer> peers) {
    long version = 0;
    List<Seats.Seat> seats = new ArrayList<>();
    for (RaftPeer peer : peers) {
      if (peer.getAddress() != null && !peer.getAddress().isEmpty()) {
        In in = new In(HexFormat.of().parseHex(peer.getAddress()));
        version = in.count();
        seats.add(Seats.Seat.read(in));
      }
    }
    return version == 0 ? Optional.empty() : Optional.of(new Seats(version, seats));
  }

  /** The seats to which an entry moves the ledger. */
  static Optional<Seats> seatsOf(RaftConfigurationProto entry) {
    return seatsOf(ProtoUtils.toRaftPeers(entry.getPeersList()));
  }

  static List<Seats> seatsIn(RaftConfiguration conf) {
    return groupsIn(conf).flatMap(group -> seatsOf(group).stream()).toList();
  }

  /** Each group of which a majority is needed. There are two during a change, the new one first. */
  static List<List<Integer>> votersIn(RaftConfiguration conf) {
    return groupsIn(conf)
        .map(group -> group.stream().map(peer -> PeerRpc.number(peer.getId())).sorted().toList())
        .toList();
  }

  private static Stream<Collection<RaftPeer>> groupsIn(RaftConfiguration conf) {
    return Stream.of(conf.getCurrentPeers(), conf.getPreviousPeers())
        .filter(group -> !group.isEmpty());
  }

  /** Whether Ratis goes by these seats alone, or by later ones. */
  static boolean isUpToDate(RaftConfiguration conf, Seats settled) {
    return seatsOf(conf.getCurrentPeers()).map(Seats::version).orElse(0L) > settled.version()
        || votersIn(conf).equals(List.of(settled.numbers()));
  }
}
