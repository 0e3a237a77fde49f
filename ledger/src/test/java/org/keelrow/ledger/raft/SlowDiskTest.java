package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.Await;

class SlowDiskTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  @Test
  void aFollowerHoldsWhatItAcknowledgedWhileAnEarlierAppendWasSyncing() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      var leaders = new PlayedLeaders(group);
      group.stallDisk(0);
      var first = leaders.append(100, leaders.last, 1);
      Thread.sleep(300);
      var second = leaders.append(101, leaders.last, 2);
      Thread.sleep(300);
      assertThat(second.isDone() && second.join()).as("acknowledged before a sync").isFalse();
      group.resumeDisk(0);
      first.join();

      // A leader sends again what was not taken.
      assertThat(second.join() || leaders.append(101, leaders.last, 2).join()).isTrue();
      TermIndex acknowledged = TermIndex.valueOf(101, leaders.last.getIndex() + 2);
      assertThat(leaders.append(101, acknowledged, 0).join()).as("holds it").isTrue();
    }
  }

  /** Ratis checks the term before it writes, and a vote can fall between the two. */
  @Test
  void aFollowerThatHasVotedSinceDoesNotHelpTheOldLeaderToCommit() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      var leaders = new PlayedLeaders(group);
      group.stallDisk(0);
      var old = leaders.append(100, leaders.last, 1);
      Thread.sleep(300);
      leaders.askForVote(101);
      group.resumeDisk(0);

      assertThat(old.join()).isFalse();
    }
  }

  @Test
  void theOthersGoOnWhenTheLeadersDiskStandsStill() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      group.stallDisk(leader);

      assertThat(group.write((leader + 1) % 3, "meanwhile")).containsExactly("meanwhile");
      assertThat(group.cause(leader)).isEqualTo("disk_stalled");

      group.resumeDisk(leader);
      assertThat(group.read(leader)).containsExactly("meanwhile");
    }
  }

  /** Speaks to replica 0 in the place of the two others, which it stops. */
  private static final class PlayedLeaders {
    private final LogGroup group;
    private final TermIndex last;

    PlayedLeaders(LogGroup group) throws Exception {
      this.group = group;
      group.settle();
      group.stop(1, 2);
      Await.until("nobody leads", () -> !group.log(0).leads());
      // An append that fits nowhere is answered with the log's end.
      long next = send(request(99, TermIndex.valueOf(99, 1000), 0)).join().getNextIndex();
      long term = 1;
      while (!append(99, TermIndex.valueOf(term, next - 1), 0).join()) {
        assertThat(++term).isLessThan(99);
      }
      this.last = TermIndex.valueOf(term, next - 1);
    }

    /** Whether so many entries of that term were acknowledged. */
    CompletableFuture<Boolean> append(long term, TermIndex after, int entries) {
      return send(request(term, after, entries))
          .handle((reply, _) -> reply != null && reply.getResult() == AppendResult.SUCCESS);
    }

    void askForVote(long term) {
      var request =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(from(term))
              .setCandidateTerm(term)
              .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(term - 1).setIndex(1000));
      group.log(0).serve(Call.VOTE.with(request.build().toByteArray())).join();
    }

    private AppendEntriesRequestProto request(long term, TermIndex after, int entries) {
      return AppendEntriesRequestProto.newBuilder()
          .setServerRequest(from(term))
          .setLeaderTerm(term)
          .setPreviousLog(after.toProto())
          .addAllEntries(
              LongStream.rangeClosed(1, entries)
                  .mapToObj(
                      offset ->
                          LogEntryProto.newBuilder()
                              .setTerm(term)
                              .setIndex(after.getIndex() + offset)
                              .setStateMachineLogEntry(
                                  StateMachineLogEntryProto.newBuilder()
                                      .setClientId(groupId().toByteString()))
                              .build())
                  .toList())
          .build();
    }

    private CompletableFuture<AppendEntriesReplyProto> send(AppendEntriesRequestProto request) {
      return group
          .log(0)
          .serve(Call.APPEND.with(request.toByteArray()))
          .thenCompose(
              reply -> {
                try {
                  return CompletableFuture.completedFuture(
                      AppendEntriesReplyProto.parseFrom(reply));
                } catch (IOException e) {
                  return CompletableFuture.failedFuture(e);
                }
              });
    }

    private RaftRpcRequestProto from(long term) {
      return RaftRpcRequestProto.newBuilder()
          .setRequestorId(PeerRpc.id(1 + (int) term % 2).toByteString())
          .setReplyId(PeerRpc.id(0).toByteString())
          .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId().toByteString()))
          .build();
    }

    private RaftGroupId groupId() {
      return RaftGroupId.valueOf(group.network());
    }
  }
}
