package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Sent;
import org.keelrow.keeper.quorum.Message.State;

/** Keeper A restarts with an empty disk while C is away. B and an old copy of the node run on. */
class PledgeTest {
  private static final long OLD = 1;
  private static final long NEW = 2;
  private static final Entry FIRST = new Entry(Position.START, OLD, new byte[0]);
  private static final Append FROM_OLD_COPY =
      new Append(1, OLD, Position.START, 1, 1, List.of(FIRST));

  /** In the order A, B, C. Each one's peer 0 is the next, and its peer 1 the one before. */
  private final Replica[] keepers = {started(100), started(200), started(300)};

  private final SavedLog referee = new SavedLog();

  @BeforeEach
  void saveAnEntry() {
    referee.promise(OLD);
    referee.promise(NEW);
    for (int keeper = 0; keeper < 3; keeper++) {
      probe(keeper, 0, 1);
    }
    for (Replica keeper : keepers) {
      assertThat(keeper.onAppend(FROM_OLD_COPY).counts()).isTrue();
    }
  }

  @Test
  void aKeeperThatForgotANewerCopyDoesNotCountForTheOldOne() {
    assertThat(keepers[0].onFence(new Fence(1, Promise.unproven(NEW))).counts()).isTrue();
    assertThat(keepers[2].onFence(new Fence(1, Promise.unproven(NEW))).counts()).isTrue();

    State state = restartAndHearOldCopy();

    assertThat(state.counts()).isFalse();
    assertThat(state.head()).isEqualTo(Position.START);
  }

  @Test
  void afterAPledgeTheWordOfOnePeerIsEnough() {
    missC();

    assertThat(restartAndHearOldCopy().counts()).isTrue();
  }

  @Test
  void afterAPledgeANewerCopyCannotStartBehindThatPeersBack() {
    missC();

    assertThat(keepers[0].onFence(new Fence(1, Promise.unproven(NEW))).counts()).isFalse();
    keepers[1].onFence(new Fence(1, Promise.unproven(NEW)));
    probe(0, 0);
    assertThat(keepers[0].onFence(new Fence(1, Promise.unproven(NEW))).counts()).isTrue();
    assertThat(restartAndHearOldCopy().promise().epoch()).isEqualTo(NEW);
  }

  @Test
  void aPledgeEndsWhenTheThirdIsBack() {
    missC();
    probe(0, 0, 1);
    probe(0, 0, 1);

    assertThat(keepers[0].onFence(new Fence(1, Promise.unproven(NEW))).counts()).isTrue();
    assertThat(restartAndHearOldCopy().counts()).isFalse();
  }

  @Test
  void afterItsNodeWentSilentAKeeperCountsOnceItHasAllThatOnePeerHas() {
    missC();
    idle();

    keepers[0] = started(400);
    missC();
    assertThat(keepers[0].counts()).isFalse();
    keepers[0].onEntries(new Message.Entries(FIRST.position(), 1, List.of(FIRST)));
    assertThat(keepers[0].counts()).isTrue();
  }

  @Test
  void anIdleKeeperSavesNothingBehindThatPeersBack() {
    missC();
    idle();
    Entry second = new Entry(FIRST.position(), OLD, new byte[0]);
    Append late = new Append(1, OLD, Position.START, 1, 1, List.of(second));

    assertThat(keepers[0].onAppend(late).head()).isEqualTo(FIRST.position());
    probe(0, 0);
    assertThat(keepers[0].onAppend(late).head()).isEqualTo(second.position());

    idle(); // B lacks the second entry, which C may share.
    keepers[0] = started(400);
    missC();
    keepers[0].onEntries(new Message.Entries(FIRST.position(), 1, List.of(FIRST)));
    assertThat(keepers[0].head()).isEqualTo(FIRST.position());
    assertThat(keepers[0].counts()).isFalse();
  }

  @Test
  void aPledgeIsTakenBackFromAPeerThatWasReplacedForAWhile() {
    missC();
    idle();
    keepers[0].onPeersChanged(List.of(-1, 1));
    probe(0, 1);
    keepers[0].onPeersChanged(List.of(-1, 1));
    probe(0, 0, 1);
    probe(0, 0, 1);

    keepers[0] = started(400);
    missC();
    keepers[0].onEntries(new Message.Entries(FIRST.position(), 1, List.of(FIRST)));
    assertThat(keepers[0].counts()).isFalse();
  }

  @Test
  void theHeadThatAPeerGaveWhileItsFilesWereAsideIsNotMergedWith() {
    Replica.Stored filesOfB = keepers[1].stored();
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers[keeper] = started(400 + keeper);
    }
    keepers[0].mend(() -> {});
    keepers[1].mend(() -> {});
    probe(0, 0, 1);
    probe(2, 0, 1);

    keepers[1] = new Replica(500, filesOfB, new NoDisk());
    probe(0, 0, 1);
    assertThat(keepers[0].counts()).isFalse();
    keepers[0].onEntries(new Message.Entries(FIRST.position(), 1, List.of(FIRST)));
    assertThat(keepers[0].counts()).isTrue();

    probe(2, 0, 1);
    assertThat(keepers[2].counts()).isFalse();
  }

  private void idle() {
    for (int tick = 0; tick < 20; tick++) {
      keepers[0].tick();
      keepers[1].tick();
      probe(0, 0);
    }
  }

  private void missC() {
    for (int tick = 0; tick < 10; tick++) {
      probe(0, 0);
    }
  }

  private State restartAndHearOldCopy() {
    keepers[0] = started(400);
    missC();
    keepers[0].onSent(new Sent(FIRST.position()));
    return keepers[0].onAppend(FROM_OLD_COPY);
  }

  private void probe(int keeper, int... reachedPeers) {
    List<Probe> probes = keepers[keeper].probes();
    for (int peer : reachedPeers) {
      keepers[keeper].onSummary(
          peer,
          Objects.requireNonNull(
              keepers[(keeper + peer + 1) % 3].onProbe(1 - peer, probes.get(peer))),
          referee);
    }
  }

  private static Replica started(long incarnation) {
    return new Replica(incarnation, Replica.Stored.EMPTY, new NoDisk());
  }

  private static final class NoDisk implements Replica.Storage {
    @Override
    public void promise(Promise promise) {}

    @Override
    public void append(Entry entry, long committed) {}

    @Override
    public void commit(Entry entry) {}
  }
}
