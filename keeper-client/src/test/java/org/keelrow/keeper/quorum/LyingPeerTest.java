package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Sent;
import org.keelrow.keeper.quorum.Message.Summary;

/** A replica that has just started. Its peer 0 says that it is far ahead. */
class LyingPeerTest implements Replica.Storage {
  private static final long EPOCH = 5;
  private static final Position FAR = new Position(EPOCH, 1000);
  private static final Entry FIRST = new Entry(Position.START, 3, new byte[0]);

  private final Replica replica =
      new Replica(
          1, new Replica.Stored(Promise.unproven(EPOCH), Position.START, List.of(FIRST)), this);

  @Test
  void entriesThatWerePassedByDoNotReplaceItsTailUntilTheyLeadBeyondIt() {
    hear(FAR, Position.START);
    Entry older = new Entry(Position.START, 2, new byte[0]);
    replica.onEntries(new Entries(FAR, 0, List.of(older)));
    assertThat(replica.stored().tail()).containsExactly(FIRST);
    assertThat(replica.fetchAfter(older.position())).contains(older.position());

    Entry later = new Entry(older.position(), 4, new byte[0]);
    replica.onEntries(new Entries(FAR, 0, List.of(later)));
    assertThat(replica.stored().tail()).containsExactly(older, later);
  }

  @Test
  void theOtherPeerGetsItsTurnAsASource() {
    hear(FAR, new Position(3, 2));
    assertThat(List.of(replica.nextSource().orElseThrow(), replica.nextSource().orElseThrow()))
        .containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void itCountsOnceItHasAllThatItsRunningNodeSent() {
    hear(FAR, FIRST.position());
    Entry adopting = new Entry(FIRST.position(), EPOCH, new byte[0]);
    Append append = new Append(1, EPOCH, FIRST.position(), 2, 2, List.of(adopting));
    assertThat(replica.onAppend(append).counts()).isFalse();
    replica.onSent(new Sent(adopting.position()));
    assertThat(replica.onAppend(append).counts()).isTrue();
  }

  @Test
  void aNodeThatNeverSaysWhatIsSavedCannotFillTheHeap() {
    hear(Position.START, Position.START);
    byte[] megabyte = new byte[1 << 20];
    for (int i = 0; i < 100; i++) {
      Entry next = new Entry(replica.head(), EPOCH, megabyte);
      replica.onAppend(new Append(1, EPOCH, FIRST.position(), 2, 0, List.of(next)));
    }
    assertThat(replica.stored().tail()).hasSize(36);
  }

  /** The liar is silent, so the node has fenced both honest keepers and cannot go on. */
  @Test
  void theLastSaveIsStillShownAfterARestartWhileTheNodeIsStalled() {
    var saved = new Replica.Stored(Promise.unproven(3), Position.START, List.of(FIRST));
    List<Replica> honest = new ArrayList<>();
    for (int keeper = 0; keeper < 2; keeper++) {
      Replica fenced = new Replica(1, saved, this);
      fenced.onFence(new Fence(1, Promise.unproven(EPOCH)));
      honest.add(new Replica(2, fenced.stored(), this));
    }
    compare(honest.get(0), honest.get(1));
    assertThat(honest.get(0).shared()).containsExactly(FIRST);
  }

  @Test
  void anEntryThatCameAfterALaterPromiseIsNotShown() {
    var saved = new Replica.Stored(Promise.unproven(3), Position.START, List.of(FIRST));
    Replica early = new Replica(2, saved, this);
    compare(early, replica);
    compare(replica, early);
    assertThat(early.shared()).isEmpty();
    assertThat(replica.shared()).isEmpty();
  }

  private static void compare(Replica asking, Replica asked) {
    SavedLog witness = new SavedLog();
    witness.promise(EPOCH);
    asking.onSummary(0, requireNonNull(asked.onProbe(0, asking.probes().getFirst())), witness);
  }

  private void hear(Position... heads) {
    for (int peer = 0; peer < Replica.PEERS; peer++) {
      Summary summary =
          new Summary(Promise.NONE, heads[peer], Position.START, false, false, false, 0);
      replica.onSummary(peer, summary, new SavedLog());
    }
  }

  @Override
  public void promise(Promise promise) {}

  @Override
  public void append(Entry entry, long committed) {}

  @Override
  public void commit(Entry entry) {}
}
