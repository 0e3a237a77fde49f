package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.ledger.Await;

/** What a copy of a replica's key can do by false replies, while that replica is down. */
@Execution(CONCURRENT)
@Timeout(240)
class StolenKeyTest {
  @TempDir Path folder;

  /** It stores nothing and grants every vote. It gives each replica that one's own digests. */
  private static final class Thief implements Function<byte[], CompletableFuture<byte[]>> {
    final AtomicInteger appends = new AtomicInteger();
    volatile int echoed;

    private final LogGroup group;
    private final LongUnaryOperator terms;

    Thief(LogGroup group, int echoed, LongUnaryOperator terms) {
      this.group = group;
      this.echoed = echoed;
      this.terms = terms;
    }

    @Override
    public CompletableFuture<byte[]> apply(byte[] call) {
      return Call.of(call) == Call.DIGEST
          ? group.log(echoed).serve(call)
          : Background.call(Runnable::run, () -> lie(Call.of(call), Call.body(call)));
    }

    private byte[] lie(Call call, byte[] body) throws IOException {
      if (call == Call.VOTE) {
        var asked = RequestVoteRequestProto.parseFrom(body);
        var reply =
            RequestVoteReplyProto.newBuilder()
                .setServerReply(granting(asked.getServerRequest()))
                .setTerm(terms.applyAsLong(asked.getCandidateTerm()));
        return Call.prefixed(Ballot.Voter.SOUND.ordinal(), reply.build().toByteArray());
      }
      if (call != Call.APPEND) {
        throw new IOException("no answer");
      }
      appends.incrementAndGet();
      var sent = AppendEntriesRequestProto.parseFrom(body);
      long term = terms.applyAsLong(sent.getLeaderTerm());
      return AppendEntriesReplyProto.newBuilder()
          .setServerReply(granting(sent.getServerRequest()))
          .setTerm(term)
          .setResult(term == sent.getLeaderTerm() ? AppendResult.SUCCESS : AppendResult.NOT_LEADER)
          .setNextIndex(sent.getPreviousLog().getIndex() + sent.getEntriesCount() + 1)
          .build()
          .toByteArray();
    }

    private static RaftRpcReplyProto.Builder granting(RaftRpcRequestProto asked) {
      return RaftRpcReplyProto.newBuilder()
          .setRequestorId(asked.getRequestorId())
          .setReplyId(asked.getReplyId())
          .setRaftGroupId(asked.getRaftGroupId())
          .setSuccess(true);
    }
  }

  @ParameterizedTest(name = "the highest: {0}")
  @ValueSource(booleans = {true, false})
  void falseTermsDoNotStopTheLog(boolean highest) throws Exception {
    try (var group = new LogGroup(folder, 3, 100_000)) {
      int leader = group.settle();
      var thief = new Thief(group, leader, term -> highest ? Long.MAX_VALUE : term + 1);
      group.impersonate((leader + 1) % 3, thief);
      Await.until("a false term", () -> thief.appends.get() > 0);
      assertThat(group.write(leader, "a")).contains("a");
      Await.until("a leader that outlasts many more", () -> thief.appends.get() > 100);
      assertThat(group.write(leader, "b")).contains("a", "b");
    }
  }

  @Test
  void aFalseAcknowledgementConfirmsNothingInAShortCut() throws Exception {
    try (var group = new LogGroup(folder, 3, 100_000)) {
      int leader = group.settle();
      group.impersonate((leader + 1) % 3, new Thief(group, leader, term -> term));
      long before = System.nanoTime();
      group.write(leader, "a");
      group.cut((leader + 2) % 3);
      while (System.nanoTime() - before < Duration.ofSeconds(3).toNanos()) {
        if (group.offer(leader, "b").isPresent()) {
          assertThat(Duration.ofNanos(System.nanoTime() - before))
              .isGreaterThan(Duration.ofSeconds(3));
        }
      }
    }
  }

  @ParameterizedTest(name = "the leader: {0}")
  @ValueSource(booleans = {true, false})
  void anUnprovenReplicaStillMakesAMajorityWhenAnotherDies(boolean leaderDies) throws Exception {
    try (var group = new LogGroup(folder, 3, 100_000)) {
      int leader = group.settle();
      int other = (leader + 2) % 3;
      int survivor = leaderDies ? other : leader;
      group.doubt((leader + 1) % 3);
      group.write(leader, "a");
      group.stop(leaderDies ? leader : other);
      // The unproven one may not stand.
      group.tap(
          (to, request) -> assertThat(to == survivor && Call.of(request) == Call.VOTE).isFalse());
      assertThat(group.write(survivor, "b")).contains("a", "b");
    }
  }

  @Test
  @ExpectedToFail(
      value = "limit-2: in a long cut, a copy of a key makes a majority with each side",
      withExceptions = AssertionError.class)
  void nothingConfirmedIsLostInALongCut() throws Exception {
    try (var group = new LogGroup(folder, 3, 100_000)) {
      int leader = group.settle();
      int other = (leader + 2) % 3;
      var thief = new Thief(group, leader, term -> term);
      group.impersonate((leader + 1) % 3, thief);
      group.cut(other);
      boolean confirmed = false;
      for (int tries = 0; tries < 20 && !confirmed; tries++) {
        confirmed = group.offer(leader, "a").isPresent();
      }
      if (confirmed) {
        group.stop(leader);
        thief.echoed = other;
        group.heal();
        assertThat(group.read(other)).contains("a");
      }
    }
  }
}
