package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelrow.keeper.quorum.CheapSignatures.KEY;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.client.CatchUp;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/** One peer's turn as a source must end, and leave the keeper able to go on with another. */
class CatchUpTest implements Replica.Storage, CatchUp.Disk, CatchUp.Incoming {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH + 1;

  private final List<Entry> log = new ArrayList<>();
  private final Replica replica = new Replica(Replica.Stored.EMPTY, this);
  private long room = Long.MAX_VALUE;
  private int replies;
  private int copies;

  /** A node signs all that waits at once, so no seal among these says that another is saved. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 20 << 20})
  void aKeeperGetsPastABurstThatIsLargerThanItsRoomForUnsavedEntries(long room) throws Exception {
    this.room = room;
    for (int entry = 0; entry < 5; entry++) {
      write(8 << 20, 0);
    }
    catchUp(after -> after.isEmpty() ? copyAt(5) : next(after, 5));
    assertThat(replica.head()).isEqualTo(end());
  }

  @Test
  void aPeerCannotMakeItHoldSavedEntriesAsUnsaved() throws Exception {
    writeAndSave(5);
    catchUp(after -> next(after, 0));
    assertThat(replica.tail()).containsExactly(log.getLast());
  }

  @Test
  void aPeerCannotKeepItsTurnByRepeatingTrueEntries() {
    writeAndSave(3);
    replica.replay(log.getFirst(), 1);
    Position far = new Position(EPOCH + 1, 9);
    assertThatIOException()
        .isThrownBy(() -> catchUp(_ -> new Entries(far, 0, List.of(log.get(1), log.get(0)))));
  }

  @Test
  void norByOfferingEachNextStateAsAFullCopy() {
    writeAndSave(50);
    assertThatIOException().isThrownBy(() -> catchUp(after -> copyAt(after.getFirst().seq() + 1)));
    assertThat(copies).isOne();
  }

  /** Each takes 80 bytes of heap, and under 10 on the wire. */
  @Test
  void madeUpEntriesAfterAnEarlyCopyCannotFillTheHeap() {
    writeAndSave(1);
    replica.replay(log.getFirst(), 1);
    Copy early = new Copy(new Position(1, 1), 0, true, new byte[0]);
    assertThatIOException()
        .isThrownBy(() -> catchUp(after -> replies == 1 ? early : madeUp(after.getFirst())));
    assertThat(80L * (replies - 1) << 16).isLessThan(Source.MOST_AFTER_COPY);
  }

  private static Entries madeUp(Position after) {
    byte[] none = new byte[0];
    return new Entries(
        after,
        0,
        Stream.iterate(new Entry(after, 1, none), last -> new Entry(last.position(), 1, none))
            .limit(1 << 16)
            .toList());
  }

  private void writeAndSave(int entries) {
    for (int entry = 0; entry < entries; entry++) {
      write(1, entry);
    }
  }

  /** It deletes its record again, so that every state is empty. */
  private void write(int bytes, long saved) {
    byte[] key = new byte[5];
    byte[] run = Writes.encode(List.of(new Write(key, new byte[bytes]), new Write(key, null)));
    Draft draft = new Draft(end(), EPOCH, saved, Membership.NONE);
    log.add(new Entry(end(), EPOCH, KEY.notary().entry(draft, EPOCH, run, new StateDigest())));
  }

  private Position end() {
    return log.isEmpty() ? Position.START : log.getLast().position();
  }

  private Entries next(List<Position> after, long committed) {
    return new Entries(
        end(), committed, log.stream().skip(after.getFirst().seq()).limit(1).toList());
  }

  private static Copy copyAt(long seq) {
    Position at = new Position(EPOCH, seq);
    Write seal = KEY.notary().copy(at, Membership.NONE, EPOCH, new StateDigest());
    return new Copy(at, 0, true, Writes.encode(List.of(seal)));
  }

  private void catchUp(Function<List<Position>, Message> peer)
      throws IOException, InterruptedException {
    replica.promise(KEY.notary().promise(EPOCH));
    Source source =
        new Source() {
          @Override
          public Message fetch(List<Position> after) {
            assertThat(++replies).as("replies in one turn").isLessThan(100);
            return peer.apply(after);
          }

          @Override
          public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
            sink.accept(first.writes());
          }
        };
    new CatchUp(this, CheapSignatures.PROOFS, source).run();
  }

  @Override
  public <T> T call(Function<Replica, T> task) {
    return task.apply(replica);
  }

  @Override
  public boolean hasRoomFor(List<Entry> entries) {
    return replica.unsavedBytes() < room;
  }

  @Override
  public CatchUp.Incoming beginCopy(long bytes) {
    copies++;
    return this;
  }

  @Override
  public @Nullable Seal seal() {
    return null;
  }

  @Override
  public Position saved() {
    return Position.START;
  }

  @Override
  public Membership membersIn(Entry entry) {
    return Membership.NONE;
  }

  @Override
  public void keepRecordsAside() {}

  @Override
  public void add(byte[] run) {}

  @Override
  public void finish() {}

  @Override
  public void install(Position at, Membership members) {}

  @Override
  public void close() {}

  @Override
  public void promise(Promise promise) {}

  @Override
  public void blank(boolean blank) {}

  @Override
  public void append(Entry entry, long committed) {}

  @Override
  public void commit(Entry entry) {}
}
