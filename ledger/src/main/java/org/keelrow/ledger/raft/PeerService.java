package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;

/** Hands other replicas' calls to Ratis, as far as this replica's {@link Standing} allows. */
final class PeerService {
  /** A leader sends again what had to wait longer. */
  private static final long TURN_LIMIT_MS = 1000;

  private interface Write {
    byte[] run() throws IOException;
  }

  private final RaftServer server;
  private final RaftServer.Division division;
  private final Standing standing;
  private final Membership membership;
  private final Regrouping regrouping;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  /**
   * Ratis takes an append for a repeat of one that is still syncing if both start at the same
   * index, and acknowledges entries that it never wrote. So it gets one call at a time.
   */
  private final ReentrantLock writing = new ReentrantLock(true);

  PeerService(
      RaftServer.Division division,
      Standing standing,
      Membership membership,
      Regrouping regrouping) {
    this.membership = membership;
    this.regrouping = regrouping;
    this.server = division.getRaftServer();
    this.division = division;
    this.standing = standing;
  }

  /** Blocks until the reply is ready. */
  byte[] serve(byte[] request) throws IOException, InterruptedException {
    Call call = Call.of(request);
    byte[] body = Call.body(request);
    return switch (call) {
      case TERM -> membership.greeting(division.getInfo().getCurrentTerm()).encode();
      case VOTE -> vote(RequestVoteRequestProto.parseFrom(body));
      case APPEND -> inTurn(() -> append(AppendEntriesRequestProto.parseFrom(body)).toByteArray());
      case SNAPSHOT ->
          inTurn(() -> install(InstallSnapshotRequestProto.parseFrom(body)).toByteArray());
      case PROPOSE -> propose(body);
      case DIGEST, ARCHIVE, FINISHED, CHANGE, PROGRESS, PROBE, TIME ->
          throw new IllegalArgumentException("that is no business of Ratis");
    };
  }

  private byte[] inTurn(Write write) throws IOException, InterruptedException {
    if (!writing.tryLock(TURN_LIMIT_MS, TimeUnit.MILLISECONDS)) {
      throw new IOException("is still syncing an earlier append");
    }
    try {
      return write.run();
    } finally {
      writing.unlock();
    }
  }

  private synchronized byte[] vote(RequestVoteRequestProto request)
      throws IOException, InterruptedException {
    // Read before the vote is decided: catching up in between must not vouch for it.
    Ballot.Voter disk = standing.asVoter();
    standing.checkMayVoteIn(request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm());
    standing.endorsement().checkAllows(request);
    var reply =
        (isOutsider()
                ? RequestVoteReplyProto.parseFrom(
                    inTurn(() -> voteAsOutsider(request).toByteArray()))
                : server.requestVote(request))
            .toBuilder();
    if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
      standing.endorse(Endorsement.of(request));
    }
    if (disk == Ballot.Voter.DAMAGED) {
      disk = reply.getServerReply().getSuccess() ? disk : Ballot.Voter.IN_DOUBT;
      reply.getServerReplyBuilder().setSuccess(false);
    }
    return Call.prefixed(disk.ordinal(), reply.build().toByteArray());
  }

  /** Ratis's latest group lacks this replica. */
  private boolean isOutsider() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
  }

  /** Ratis would refuse, though a change whose leader has died may need this vote to go on. */
  private RequestVoteReplyProto voteAsOutsider(RequestVoteRequestProto request) throws IOException {
    if (!isOutsider()) {
      return server.requestVote(request);
    }
    long term = division.getInfo().getCurrentTerm();
    TermIndex theirs = TermIndex.valueOf(request.getCandidateLastEntry());
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    boolean granted =
        (request.getPreVote() || request.getCandidateTerm() > term)
            && division.getStateMachine().getLifeCycleState() == LifeCycle.State.RUNNING
            && Stream.of(
                    division.getRaftLog().getLastEntryTermIndex(),
                    snapshot == null ? null : snapshot.getTermIndex())
                .allMatch(ours -> ours == null || ours.compareTo(theirs) <= 0);
    if (granted && !request.getPreVote()) {
      standing.voteIn(request.getCandidateTerm());
    }
    var reply = RequestVoteReplyProto.newBuilder().setTerm(term);
    RaftRpcRequestProto asked = request.getServerRequest();
    reply
        .getServerReplyBuilder()
        .setRequestorId(asked.getRequestorId())
        .setReplyId(asked.getReplyId())
        .setRaftGroupId(asked.getRaftGroupId())
        .setSuccess(granted);
    return reply.build();
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    long term = standing.floor();
    if (request.getLeaderTerm() >= term) {
      AppendEntriesReplyProto reply =
          server.appendEntries(leavingTheTimer(committingOnlyWhatItChecks(request)));
      // Ratis checks the term before it adds the entries, and a vote in between overlooks them.
      term = division.getInfo().getCurrentTerm();
      if (request.getLeaderTerm() >= term) {
        return reply;
      }
    }
    return AppendEntriesReplyProto.newBuilder()
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(term)
        .build();
  }

  /** Ratis starts its election timer when the leader says so, but that is for {@link Candidacy}. */
  private static AppendEntriesRequestProto leavingTheTimer(AppendEntriesRequestProto request) {
    return request.toBuilder().setInitializing(true).build();
  }

  /** With no previous entry, Ratis commits one entry more than it has compared with the leader. */
  private static AppendEntriesRequestProto committingOnlyWhatItChecks(
      AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long checked =
        request.getEntriesCount() == 0 ? -1 : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), checked))
        .build();
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    long floor = standing.floor();
    if (request.getLeaderTerm() < floor) {
      return InstallSnapshotReplyProto.newBuilder()
          .setResult(InstallSnapshotResult.NOT_LEADER)
          .setTerm(floor)
          .build();
    }
    // Ratis would forget to load this one once it is done with the last.
    if (division.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw new IOException("is still loading an earlier snapshot");
    }
    if (request.getSnapshotChunk().getRequestIndex() == 0) {
      new ReceivedSnapshots(division.getRaftStorage().getStorageDir()).deleteEarlier();
    }
    // The snapshot takes the place of any change of replicas in the log, so that is saved first.
    Groups.seatsOf(request.getLastRaftConfigurationLogEntryProto().getConfigurationEntry())
        .ifPresent(membership::settle);
    dropEntriesOverruledBy(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
    var reply =
        server.installSnapshot(
            request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
    regrouping.align();
    return reply;
  }

  /**
   * Ratis keeps a log that reaches past a snapshot even if it differs there, and as a leader would
   * hand on its entries as committed. One that ends before the snapshot it purges whole.
   */
  private void dropEntriesOverruledBy(TermIndex committed) throws IOException {
    RaftLog log = division.getRaftLog();
    TermIndex ours = log.getTermIndex(committed.getIndex());
    if (ours != null && !ours.equals(committed)) {
      if (division.getInfo().isLeader()) {
        throw new IOException("has yet to give up the lead");
      }
      IOUtils.getFromFuture(log.truncate(committed.getIndex()), () -> "truncating the log");
    }
  }

  private byte[] propose(byte[] entry) throws IOException {
    standing.checkMayStand();
    RaftClientReply reply =
        server.submitClientRequest(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(division.getGroup().getGroupId())
                .setCallId(calls.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
    if (!reply.isSuccess()) {
      throw new IOException("the entry was not committed", reply.getException());
    }
    return new byte[0];
  }
}
