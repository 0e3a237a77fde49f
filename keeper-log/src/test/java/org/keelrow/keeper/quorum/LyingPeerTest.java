package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Write;

/** A keeper that has just started. Its first peer lies. */
class LyingPeerTest implements Replica.Storage, Acceptor.Host {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH + 5;
  private static final Position FAR = new Position(EPOCH, 1000);
  private static final Entry FIRST = new Entry(Position.START, EPOCH - 2, new byte[0]);
  private static final List<Endpoint> KEEPERS =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  new Endpoint(
                      Address.loopback(index), Fingerprint.parse(String.valueOf(index).repeat(64))))
          .toList();

  private final Replica replica =
      new Replica(
          new Replica.Stored(
              Promise.unproven(EPOCH), Position.START, Membership.NONE, List.of(FIRST), false),
          this);
  private final Acceptor acceptor =
      new Acceptor(KEEPERS.getLast().fingerprint(), 1, replica, CheapSignatures.PROOFS, this);
  private final List<Endpoint> pulledFrom = new ArrayList<>();

  @Test
  void entriesThatWerePassedByDoNotReplaceItsTailUntilTheyLeadBeyondIt() {
    Entry older = new Entry(Position.START, EPOCH - 3, new byte[0]);
    replica.onEntries(new Entries(FAR, 0, List.of(older)));
    assertThat(replica.tail()).containsExactly(FIRST);
    assertThat(replica.fetchAfter(older.position())).contains(older.position());

    Entry later = new Entry(older.position(), EPOCH - 1, new byte[0]);
    replica.onEntries(new Entries(FAR, 0, List.of(later)));
    assertThat(replica.tail()).containsExactly(older, later);
  }

  @Test
  void theOtherPeerGetsItsTurnAsASource() {
    for (int tick = 0; tick < 2; tick++) {
      hear(FAR, FIRST.position().next());
      acceptor.tick();
    }
    assertThat(pulledFrom).containsExactlyInAnyOrder(KEEPERS.get(0), KEEPERS.get(1));
  }

  @Test
  void itFetchesNothingThatItsNodeSendsWhileItChecksItsRecords() {
    replica.setCondition(Replica.Condition.UNCHECKED);
    hear(FIRST.position(), FIRST.position(), FIRST.position());
    Entry next = new Entry(FIRST.position(), EPOCH, new byte[0]);
    acceptor.onAppend(new Append(1, EPOCH, FIRST.position(), 2, 0, false, List.of(next)));

    hear(FAR, FAR, FAR);
    acceptor.tick();

    assertThat(pulledFrom).isEmpty();
    assertThat(acceptor.status()).isEqualTo(Status.CATCHING_UP);
  }

  @Test
  void itIsNeededWhileAPeerIsSilentOrDoesNotVote() {
    hear(FAR, FAR, FAR);
    assertThat(acceptor.isNeededForQuorum()).isFalse();
    for (int tick = 0; tick < 30; tick++) {
      hear(FAR, FAR);
      acceptor.tick();
    }
    assertThat(acceptor.isNeededForQuorum()).isTrue();
    hearOne(2, Status.CURRENT, FAR);
    assertThat(acceptor.isNeededForQuorum()).isFalse();
    hearOne(2, Status.CATCHING_UP, FAR);
    assertThat(acceptor.isNeededForQuorum()).isTrue();
  }

  @Test
  void aFalseHeadDelaysItsVoteByTwoSeconds() {
    hear(FAR, FIRST.position(), FIRST.position());
    for (int tick = 0; tick < 20; tick++) {
      assertThat(acceptor.status()).isEqualTo(Status.CATCHING_UP);
      assertThat(acceptor.holdups())
          .containsExactly(new Holdup(KEEPERS.getFirst(), Holdup.Reason.CLAIMS_MORE));
      acceptor.tick();
    }
    assertThat(acceptor.status()).isEqualTo(Status.CURRENT);
  }

  @Test
  void theHeadThatAPeerGaveWhileItWasBlankDoesNotCountOnceItHasItsFilesBack() {
    hear();
    for (int peer = 0; peer < 3; peer++) {
      hearOne(peer, Status.BLANK, Position.START);
    }
    Entry saved = new Entry(FIRST.position(), FIRST.epoch(), new byte[0]);
    hearOne(1, Status.CATCHING_UP, saved.position());
    IntStream.range(0, 30).forEach(_ -> acceptor.tick());
    assertThat(acceptor.status()).isEqualTo(Status.CATCHING_UP);

    replica.onEntries(new Entries(saved.position(), 0, List.of(saved)));
    acceptor.tick();
    assertThat(acceptor.status()).isEqualTo(Status.CURRENT);
  }

  @Test
  void aPeerCanCauseOneNewSessionASecond() {
    hear();
    Set<Long> sessions = new HashSet<>();
    for (int tick = 0; tick < 30; tick++) {
      var _ = acceptor.onProbe(KEEPERS.getFirst().fingerprint(), new Probe(tick + 1));
      sessions.add(
          requireNonNull(acceptor.onFence(new Fence(1, replica.promise(), KEEPERS))).session());
      acceptor.tick();
    }
    assertThat(sessions).hasSize(3);
  }

  /** The liar withholds its vote, and has the three others begin sessions in turn. */
  @Test
  void newSessionsCannotStopTheVotesOfKeepersThatAreHalfASecondAway() {
    SimClock clock = new SimClock(1);
    Followers node = new Followers();
    node.use(KEEPERS);
    AtomicLong stamp = new AtomicLong();
    for (Endpoint honest : KEEPERS.subList(1, 4)) {
      Acceptor keeper =
          new Acceptor(honest.fingerprint(), 1, replica, CheapSignatures.PROOFS, this);
      Follower seen = requireNonNull(node.get(honest));
      clock.everyTick(
          () -> {
            keeper.tick();
            if (clock.now() > 330L * KEEPERS.indexOf(honest)) {
              var _ = keeper.onProbe(KEEPERS.getFirst().fingerprint(), new Probe(1));
            }
            State state =
                requireNonNull(keeper.onFence(new Fence(stamp.get(), replica.promise(), KEEPERS)));
            clock.after(
                500,
                () -> {
                  if (state.session() != seen.state.session()) {
                    seen.sessionSeenAt = stamp.incrementAndGet();
                  }
                  seen.onState(state);
                });
            return true;
          });
    }
    while (!node.agree(new Membership(KEEPERS)::isQuorum, Follower::hasPromised)) {
      assertThat(clock.now()).as("milliseconds with no quorum").isLessThan(30_000);
      clock.runFor(10);
    }
  }

  @Test
  void aNodeThatNeverSaysWhatIsSavedCannotFillTheHeap() {
    byte[] megabyte = Writes.encode(List.of(new Write(new byte[5], new byte[1 << 20])));
    for (int i = 0; i < 100; i++) {
      Entry next = new Entry(replica.head(), EPOCH, megabyte);
      acceptor.onAppend(new Append(1, EPOCH, FIRST.position(), 2, 0, false, List.of(next)));
    }
    assertThat(replica.tail()).hasSize(36);
  }

  private void hear(Position... heads) {
    acceptor.seed(List.of());
    for (int peer = 0; peer < heads.length; peer++) {
      hearOne(peer, Status.CURRENT, heads[peer]);
    }
  }

  private void hearOne(int peer, Status status, Position head) {
    acceptor.onSummary(
        KEEPERS.get(peer).fingerprint(),
        new Summary(1, status, Promise.NONE, head, Membership.NONE, false));
  }

  @Override
  public boolean send(Endpoint peer, Probe probe) {
    return true;
  }

  @Override
  public boolean pull(Endpoint peer) {
    return pulledFrom.add(peer);
  }

  @Override
  public Membership membersIn(Entry entry) {
    return new Membership(KEEPERS);
  }

  @Override
  public void promise(Promise promise) {}

  @Override
  public void blank(boolean blank) {}

  @Override
  public void append(Entry entry, long committed) {}

  @Override
  public void commit(Entry entry) {}
}
