package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.keelrow.ledger.client.Seats;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps Ratis's group and the {@link Membership} in step. */
final class Regrouping {
  private static final Logger LOG = LoggerFactory.getLogger(Regrouping.class);

  private final RaftServer.Division division;
  private final Membership membership;
  private final Standing standing;

  Regrouping(RaftServer.Division division, Membership membership, Standing standing) {
    this.division = division;
    this.membership = membership;
    this.standing = standing;
  }

  /** Takes what another replica knows of the seats. */
  void hear(Greeting greeting) {
    try {
      if (greeting.settled() != null) {
        membership.settle(greeting.settled());
        membership.noteDated(greeting.seat(), greeting.settled());
      }
      membership.noteLogged(greeting.seat(), greeting.logged());
      align();
    } catch (UncheckedIOException e) {
      standing.diskFailed(e);
    }
  }

  /**
   * Gives Ratis the settled seats, if its log has only older ones. That is safe: a majority of them
   * has the change, and so elects nobody whose log lacks it.
   *
   * <p>Ratis takes a group from outside its log only beside a snapshot. It does so even if it
   * refuses the snapshot, as it does this empty one of no term.
   */
  void align() {
    if (Groups.isUpToDate(division.getRaftConf(), membership.settled())) {
      return;
    }
    synchronized (division) {
      Seats settled = membership.settled();
      RaftConfiguration conf = division.getRaftConf();
      if (!membership.knowsSeats()
          || !division.getInfo().isAlive()
          || division.getInfo().isLeader()
          // Ratis would shut a candidate down that its group lacks.
          || (division.getInfo().isCandidate() && !membership.isSeated())
          || Groups.isUpToDate(conf, settled)) {
        return;
      }
      var request = InstallSnapshotRequestProto.newBuilder().setLeaderTerm(-1);
      request
          .getServerRequestBuilder()
          .setRequestorId(division.getId().toByteString())
          .setReplyId(division.getId().toByteString())
          .getRaftGroupIdBuilder()
          .setId(division.getMemberId().getGroupId().toByteString());
      request.getSnapshotChunkBuilder().setRequestId("seats");
      request
          .getLastRaftConfigurationLogEntryProtoBuilder()
          .setIndex(Math.max(0, conf.getLogEntryIndex()))
          .setConfigurationEntry(Groups.entryOf(settled));
      try {
        division.getRaftServer().installSnapshot(request.build());
      } catch (IOException e) {
        LOG.warn("Cannot give the log its replicas yet", e);
      }
    }
  }
}
