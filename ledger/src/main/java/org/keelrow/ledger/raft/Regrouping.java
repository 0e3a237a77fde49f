package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.keelrow.ledger.client.Seats;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps Ratis's group and the {@link Membership} in step, and has a leader change both. */
final class Regrouping {
  private static final Logger LOG = LoggerFactory.getLogger(Regrouping.class);

  private final RaftServer.Division division;
  private final Membership membership;
  private final Standing standing;
  private final PeerRpc rpc;
  private final AtomicBoolean changing = new AtomicBoolean();

  Regrouping(RaftServer.Division division, Membership membership, Standing standing, PeerRpc rpc) {
    this.division = division;
    this.membership = membership;
    this.standing = standing;
    this.rpc = rpc;
  }

  /** Takes what another replica knows of the seats. */
  void hear(Greeting greeting) {
    try {
      if (greeting.settled() != null) {
        membership.settle(greeting.settled());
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

  /** Moves the log to these seats if it leads and they come next. Newcomers first copy the log. */
  boolean change(Seats next) {
    if (!changing.compareAndSet(false, true)) {
      return false;
    }
    try {
      Seats settled = membership.settled();
      if (!division.getInfo().isLeaderReady() || next.version() != settled.version() + 1) {
        return false;
      }
      if (!next.numbers().contains(membership.self())) {
        // Ratis lets no leaver stand, so the longest log must be at one that stays.
        standing.resign("it is to be removed");
        return false;
      }
      membership.invite(next);
      return ask(settled, next);
    } finally {
      membership.invite(null);
      changing.set(false);
    }
  }

  private boolean ask(Seats settled, Seats next) {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(Groups.peersOf(settled))
            .setServersInNewConf(Groups.peersOf(next))
            .build();
    try {
      return division
          .getRaftServer()
          .setConfiguration(
              new SetConfigurationRequest(
                  ClientId.randomId(),
                  division.getId(),
                  division.getMemberId().getGroupId(),
                  0,
                  arguments))
          .isSuccess();
    } catch (IOException e) {
      LOG.warn("The change of replicas has failed: {}", e.getMessage());
      return false;
    } finally {
      // With a newcomer that fails, Ratis also drops each follower whose appender it once
      // restarted.
      if (division.getInfo().isLeader() && !rpc.feedsEveryFollower()) {
        standing.resign("it no longer sends its log to every replica");
      }
    }
  }
}
