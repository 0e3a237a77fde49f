package org.keelrow.ledger.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;

/** Carries what Ratis sends, and holds it to this replica's {@link Standing}. */
final class PeerRpc implements RaftServerRpc, ServerFactory {
  /** Ratis retries a failed snapshot with no pause of its own. */
  private static final long PAUSE_AFTER_FAILURE_MS = 100;

  /** Ratis sends again what has had to wait so many milliseconds. */
  private static final int LONGEST_HOLD_MS = 200;

  private final Peers peers;
  private final Standing standing;
  private final Delays delays;
  private final Map<Integer, LogAppender> appenders = new ConcurrentHashMap<>();

  /** By follower, the entry that its latest append reached. */
  private final Map<Integer, Long> sent = new ConcurrentHashMap<>();

  private final Membership membership;
  private @Nullable Ballot ballot;
  private volatile List<Newcomer> newcomers = List.of();
  private volatile @Nullable Candidacy candidacy;
  private volatile RaftServer.@Nullable Division division;

  PeerRpc(Peers peers, Standing standing, Delays delays, Membership membership) {
    this.membership = membership;
    this.delays = delays;
    this.peers = peers;
    this.standing = standing;
  }

  /** Ratis has read its log. */
  void started(RaftServer.Division started) {
    candidacy = new Candidacy(started);
    division = started;
    addRaftPeers(List.of());
  }

  /** Ratis calls this whenever it takes another group. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {
    RaftServer.Division started = division;
    if (started != null) {
      membership.noteLogged(peers.self(), Groups.seatsIn(started.getRaftConf()));
      requireNonNull(candidacy).followGroup();
    }
  }

  /** These are now the only replicas outside the group that are sent the log. */
  void prepare(List<Newcomer> next) {
    List<Newcomer> earlier = newcomers;
    newcomers = next;
    earlier.forEach(Newcomer::dismiss);
  }

  /**
   * Has Ratis look at a newcomer, which it would do only when one answers. It gives the change up
   * if that one has not been well for a few seconds.
   */
  void review(int seat, boolean well) {
    LogAppender appender = appenders.get(seat);
    if (appender != null && isNewcomer(seat)) {
      if (well) {
        appender.getFollower().updateLastRpcResponseTime();
        // That puts off the heartbeat which a quiet log needs.
        if (appender.getFollower().getNextIndex() >= appender.getRaftLog().getNextIndex()) {
          appender.triggerHeartbeat();
        }
      }
      appender.getLeaderState().onFollowerSuccessAppendEntries(appender.getFollower());
    }
  }

  private @Nullable Newcomer newcomerIn(int seat) throws IOException {
    if (!isNewcomer(seat)) {
      return null;
    }
    for (Newcomer newcomer : newcomers) {
      if (newcomer.seat.number() == seat) {
        return newcomer;
      }
    }
    pause(PAUSE_AFTER_FAILURE_MS);
    throw new IOException("the change of replicas has ended");
  }

  boolean feedsEveryFollower() {
    return Groups.votersIn(requireNonNull(division).getRaftConf()).getFirst().stream()
        .filter(seat -> seat != peers.self())
        .map(appenders::get)
        .allMatch(appender -> appender != null && appender.isRunning());
  }

  static RaftPeerId id(int replica) {
    return RaftPeerId.valueOf(Integer.toString(replica));
  }

  static int number(RaftPeerId id) {
    return Integer.parseInt(id.toString());
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    standing.checkMayStand();
    RaftServer.Division started = division;
    if (started == null
        || !standing.knowsTerms()
        || !Groups.isUpToDate(started.getRaftConf(), membership.settled())) {
      throw new IOException("does not know yet who votes");
    }
    int voter = target(request.getServerRequest());
    Ballot round = roundOf(request, voter);
    if (!request.getPreVote()) {
      standing.checkMayVoteIn(request.getCandidateTerm());
    }
    long version = Endorsement.versionAtStake(membership.settled(), membership.inOwnLog());
    RequestVoteRequestProto stated = Endorsement.stating(version, request);
    standing.endorsement().checkAllows(stated);
    byte[] answer = call(voter, Call.VOTE.with(stated.toByteArray()));
    var reply = RequestVoteReplyProto.parseFrom(Call.body(answer)).toBuilder();
    Ballot.Voter disk = Ballot.Voter.values()[answer[0]];
    boolean counts =
        disk == Ballot.Voter.DAMAGED
            ? round.countsDamaged(voter)
            : reply.getServerReply().getSuccess()
                && round.counts(voter, disk == Ballot.Voter.IN_DOUBT);
    reply.getServerReplyBuilder().setSuccess(counts);
    // A replica that was removed stays up, to tell clients who the replicas are now.
    reply.setShouldShutdown(false);
    // Shown an empty log, Ratis would strike that vote too, and one bad disk would cost two.
    return reply.clearLastEntry().build();
  }

  private synchronized Ballot roundOf(RequestVoteRequestProto request, int voter) {
    long term = request.getCandidateTerm();
    while (ballot == null || !ballot.admit(term, request.getPreVote(), voter)) {
      ballot =
          new Ballot(
              term,
              request.getPreVote(),
              standing.asVoter() != Ballot.Voter.SOUND,
              Groups.votersIn(requireNonNull(division).getRaftConf()));
    }
    return ballot;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    standing.checkMayGoOnLeading();
    int follower = target(request.getServerRequest());
    LogAppender appender = appenders.get(follower);
    sent.put(follower, request.getPreviousLog().getIndex() + request.getEntriesCount());
    Newcomer newcomer = newcomerIn(follower);
    for (int waited = 0; wouldOutrunThoseThatStay(follower, request); waited++) {
      if (waited == LONGEST_HOLD_MS) {
        throw new IOException("the replicas that stay have yet to store these entries");
      }
      pause(1);
    }
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(call(follower, Call.APPEND.with(request.toByteArray())));
    if (newcomer != null && reply.getResult() == AppendResult.SUCCESS) {
      newcomer.awaitApplied(reply.getFollowerCommit());
    }
    // Ratis learns what a newcomer holds only from new entries. On a quiet log, it would wait for
    // ever for one that an earlier try had already given everything.
    if (appender != null
        && reply.getResult() == AppendResult.SUCCESS
        && request.hasPreviousLog()
        && request.getPreviousLog().getIndex() >= request.getLeaderCommit()
        && isNewcomer(follower)) {
      appender.getFollower().updateMatchIndex(request.getPreviousLog().getIndex());
    }
    // Ratis never lowers what it believes a follower holds, so one that lost entries needs a new
    // appender, which believes nothing.
    if (appender != null
        && reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= appender.getFollower().getMatchIndex()) {
      if (isNewcomer(follower)) {
        throw new IOException("a newcomer has lost entries, so the change must begin again");
      }
      appender.getLeaderState().restart(appender);
    }
    return reply;
  }

  /**
   * Until a change is committed, no leaver or newcomer gets an entry before most of those that stay
   * have it. If the leader died, it would refuse its vote to their shorter logs, and could not win
   * theirs.
   */
  private boolean wouldOutrunThoseThatStay(int follower, AppendEntriesRequestProto request)
      throws IOException {
    RaftServer.Division started = division;
    if (started == null || request.getEntriesCount() == 0) {
      return false;
    }
    Seats settled = membership.settled();
    // Ratis may send the entry of a change just before it goes by that.
    List<Integer> staying =
        Stream.concat(
                request.getEntriesList().stream()
                    .filter(LogEntryProto::hasConfigurationEntry)
                    .flatMap(entry -> Groups.seatsOf(entry.getConfigurationEntry()).stream()),
                membership.inOwnLog().stream())
            .filter(next -> next.version() > settled.version())
            .limit(1)
            .flatMap(next -> next.numbers().stream().filter(settled.numbers()::contains))
            .toList();
    if (staying.isEmpty() || staying.contains(follower)) {
      return false;
    }
    long last = request.getEntriesList().getLast().getIndex();
    long own = started.getRaftLog().getFlushIndex();
    return staying.stream()
            .filter(seat -> (seat == peers.self() ? own : heldBy(seat)) >= last)
            .count()
        <= staying.size() / 2;
  }

  /** How long ago a follower last answered this leader. */
  long silenceMs(int follower) {
    LogAppender appender = appenders.get(follower);
    return appender == null
        ? Long.MAX_VALUE
        : appender.getFollower().getLastRpcResponseTime().elapsedTimeMs();
  }

  private long heldBy(int follower) {
    LogAppender appender = appenders.get(follower);
    return appender == null ? -1 : appender.getFollower().getMatchIndex();
  }

  private boolean isNewcomer(int seat) {
    RaftServer.Division started = division;
    return started != null && started.getRaftConf().getPeer(id(seat)) == null;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    var withSeats = request.toBuilder();
    withSeats
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .setConfigurationEntry(Groups.entryOf(membership.settled()));
    int follower = target(request.getServerRequest());
    Newcomer newcomer = newcomerIn(follower);
    var reply =
        InstallSnapshotReplyProto.parseFrom(
            call(follower, Call.SNAPSHOT.with(withSeats.build().toByteArray())));
    boolean hasIt =
        reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED
            || (reply.getResult() == InstallSnapshotResult.SUCCESS
                && request.getSnapshotChunk().getDone());
    if (newcomer != null && hasIt) {
      // Ratis would seat it for a recent snapshot alone. This way it only goes on with the log.
      requireNonNull(appenders.get(follower))
          .getFollower()
          .setNextIndex(request.getSnapshotChunk().getTermIndex().getIndex() + 1);
      return reply.toBuilder()
          .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
          .build();
    }
    return reply;
  }

  /** Followers must apply an entry before it is agreed, so they hear of its commit at once. */
  void announceCommit(long index) {
    for (LogAppender appender : appenders.values()) {
      // An entry that has yet to be sent carries the news, and a heartbeat would take its turn.
      if (appender.isRunning()
          && index == appender.getRaftLog().getNextIndex() - 1
          && index <= sent.getOrDefault(number(appender.getFollowerId()), -1L)) {
        appender.triggerHeartbeat();
      }
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("leadership is never transferred");
  }

  private byte[] call(int peer, byte[] request) throws IOException {
    try {
      return delays.timed(peers, peer, request).get();
    } catch (ExecutionException e) {
      pause(PAUSE_AFTER_FAILURE_MS);
      throw new IOException("replica " + peer + " did not answer", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static void pause(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static int target(RaftRpcRequestProto request) {
    return number(RaftPeerId.valueOf(request.getReplyId()));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
    appenders.put(number(follower.getId()), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new PeerRpcType();
  }

  // Sockets, addresses and reconnection belong to Peers, so Ratis's hooks for them have no work.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void close() {}
}
