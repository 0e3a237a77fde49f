package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Source;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** A node's disk holds state 1, and a keeper offers a full copy of state 2. */
class RestoreTest {
  private static final Identity NODE = Identity.generate();
  private static final Identity OTHER = Identity.generate();

  @TempDir Path folder;

  static Stream<Named<Consumer<List<Write>>>> lies() {
    return Stream.of(
        Named.of("leaves a record out", copy -> copy.remove(2)),
        Named.of("brings back an old record", copy -> copy.set(2, copyOf(NODE, 1).get(2))),
        Named.of("adds an old record", copy -> copy.add(copyOf(NODE, 1).get(2))),
        Named.of("repeats a record for another", copy -> copy.set(2, copy.get(1))),
        Named.of("deletes a record", copy -> copy.add(new Write(copy.get(1).key(), null))),
        Named.of(
            "swaps two parties' records",
            copy -> copy.set(2, new Write(copy.get(2).key(), copy.get(1).value()))),
        Named.of("sends another node's state", copy -> Collections.copy(copy, copyOf(OTHER, 2))),
        Named.of("passes an old state off as new", copy -> Collections.copy(copy, copyOf(NODE, 1))),
        Named.of(
            "sends records in clear", copy -> Collections.copy(copy.subList(1, 4), records(2))),
        Named.of("sends no seal", List::removeFirst));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void aCopyThatIsNotOneWholeStateChangesNothing(Consumer<List<Write>> lie) throws Exception {
    List<Write> copy = copyOf(NODE, 2);
    lie.accept(copy);
    for (Disk disk : List.of(new Disk(), diskAt(1))) {
      Map<Blob, Blob> before = Map.copyOf(disk.records);
      Restore restore = start(disk);
      assertThatThrownBy(() -> restore.from(keeper(2, copy), position(2)))
          .isInstanceOf(IOException.class);
      assertThat(disk.records).isEqualTo(before);

      restore.from(keeper(2, copyOf(NODE, 2)), position(2));
      assertThat(disk.records).isEqualTo(diskAt(2).records).hasSize(3);
    }
  }

  @Test
  void aTrueCopyOfAnEarlierStateDoesNotReplaceTheDisk() throws Exception {
    Disk disk = diskAt(2);
    assertThatThrownBy(() -> start(disk).from(keeper(1, copyOf(NODE, 1)), position(3)))
        .isInstanceOf(IOException.class);
    assertThat(disk.records).isEqualTo(diskAt(2).records);
  }

  @Test
  void noDeletionInACopyReachesAnEmptyDisk() {
    List<Write> copy = copyOf(NODE, 2);
    copy.set(3, new Write(copy.get(3).key(), null));
    Disk disk = new Disk();

    assertThatThrownBy(() -> start(disk).from(keeper(2, copy), position(2)))
        .hasMessage("a copy has a deletion");
    assertThat(disk.watermark()).isNull();
  }

  @Test
  void aSoundDiskOutlastsAnEntryThatWasSignedOverDamagedRecords() throws Exception {
    Disk disk = diskAt(1);
    Restore restore = start(disk);
    disk.mayScan = true;

    assertThatThrownBy(() -> restore.follow(List.of(entryWithAWrongDigest())))
        .isInstanceOf(IOException.class);

    assertThat(disk.records).isEqualTo(diskAt(1).records).hasSize(3);
    assertThat(restore.reached()).isEqualTo(position(1));
    assertThat(restore.isAtOdds()).isTrue();

    restore.from(keeper(2, copyOf(NODE, 2)), position(2));
    assertThat(restore.isAtOdds()).isFalse();
  }

  @Test
  void aDiskThatDiffersFromItsOwnDigestTooIsSetAside() throws Exception {
    Disk disk = diskAt(1);
    Restore restore = start(disk);
    disk.mayScan = true;
    disk.records.remove(new Blob(records(1).getFirst().key()));

    assertThatThrownBy(() -> restore.follow(List.of(entryWithAWrongDigest())))
        .isInstanceOf(IOException.class);

    assertThat(disk.records).isEmpty();
    assertThat(restore.reached()).isEqualTo(Position.START);
  }

  @Test
  void aCopyThatHasServedChecksItsDiskBeforeItStandsBy() throws Exception {
    Disk disk = diskAt(1);
    disk.mayScan = true;
    disk.records.remove(new Blob(records(1).getFirst().key()));
    var alone =
        new LogFollower.Host() {
          @Override
          public boolean send(Endpoint keeper, Message message) {
            return false;
          }

          @Override
          public Source connect(Endpoint keeper) {
            throw new UnsupportedOperationException();
          }

          @Override
          public long millis() {
            return 0;
          }
        };

    var follower = new LogFollower(alone, new LogKey(NODE), disk, new Backoff(), true, false);

    assertThat(follower.restore().reached()).isEqualTo(Position.START);
    assertThat(disk.records).isEmpty();
  }

  private static Entry entryWithAWrongDigest() {
    Draft draft = new Draft(position(1), position(1).epoch(), 1, Membership.NONE);
    byte[] writes = new LogKey(NODE).notary().entry(draft, 0, new byte[0], new StateDigest());
    return new Entry(draft.previous(), draft.epoch(), writes);
  }

  @Test
  void aKeeperCannotKeepItsTurnByOfferingEachNextStateAsAFullCopy() throws Exception {
    Restore restore = start(diskAt(1));
    AtomicInteger state = new AtomicInteger(1);
    Source keeper = keeper(() -> part(state.incrementAndGet(), copyOf(NODE, state.get())));
    assertThatThrownBy(() -> restore.from(keeper, position(20))).isInstanceOf(IOException.class);
    assertThat(restore.reached()).isEqualTo(position(2));
  }

  @Test
  void aKeeperIsGivenUpAtItsFirstForgedEntry() throws Exception {
    Restore restore = start(diskAt(100));
    AtomicInteger forged = new AtomicInteger();
    Source liar =
        new Source() {
          private boolean hasCopied;

          @Override
          public Message fetch(List<Position> after) {
            if (!hasCopied) {
              return part(1, copyOf(NODE, 1));
            }
            forged.incrementAndGet();
            byte[] writes = Writes.encode(List.of(new Write(new byte[8], new byte[1000])));
            var zeros = new Entry(after.getFirst(), position(1).epoch(), writes);
            return new Message.Entries(position(200), 0, List.of(zeros));
          }

          @Override
          public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
            hasCopied = true;
            sink.accept(first.writes());
          }
        };

    assertThatThrownBy(() -> restore.from(liar, position(200))).isInstanceOf(IOException.class);
    assertEquals(1, forged.get());
  }

  @Test
  void aTrueCopyIsGivenUpOnceTheStartNoLongerNeedsIt() throws Exception {
    Disk disk = diskAt(1);
    AtomicInteger asked = new AtomicInteger();

    assertThatThrownBy(
            () ->
                start(disk)
                    .from(
                        keeper(2, copyOf(NODE, 2)),
                        position(2),
                        () -> asked.incrementAndGet() == 1))
        .isInstanceOf(IOException.class);
    assertThat(disk.records).isEqualTo(diskAt(1).records);
  }

  @Test
  void aCrashWhileACopyReplacesTheRecordsLosesNeither() throws Exception {
    Disk disk = diskAt(1);
    disk.failing = true;
    assertThatThrownBy(() -> start(disk).from(keeper(2, copyOf(NODE, 2)), position(2)))
        .hasMessage("the power is cut");
    assertThat(disk.records).isEmpty();

    disk.failing = false;
    assertThat(start(disk).reached()).isEqualTo(position(2));
    assertThat(disk.records).isEqualTo(diskAt(2).records);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aCrashInACopyThatFollowsAnEmptyOneLeavesNoRecord() {
    Disk disk = new Disk();
    Restore restore = start(disk);
    Source empty = keeper(() -> new Copy(Position.START, 0, true, Writes.encode(List.of())));
    assertThatThrownBy(() -> restore.from(empty, position(1))).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> restore.from(cutShort(false), position(1)))
        .hasMessage("the power is cut");

    assertThat(start(disk).reached()).isEqualTo(Position.START);
    assertThat(disk.records).isEmpty();
  }

  @Test
  void anInterruptedCopyLeavesNoRecord() {
    Disk disk = new Disk();
    assertThatThrownBy(() -> start(disk).from(cutShort(true), position(1)))
        .isInstanceOf(InterruptedException.class);
    assertThat(disk.records).isEmpty();
  }

  @Test
  void aPowerCutJustAfterACopyDoesNotLeaveTheDiskEmpty() throws Exception {
    Disk disk = diskAt(1);
    start(disk).from(keeper(2, copyOf(NODE, 2)), position(2));
    disk.cutPower();

    assertThat(start(disk).reached()).isEqualTo(position(2));
    assertThat(disk.records).isEqualTo(diskAt(2).records).hasSize(3);
  }

  @Test
  void aCopyThatIsDamagedWhileItWaitsOnTheDiskIsNotInstalled() throws Exception {
    Disk disk = diskAt(1);
    disk.failing = true;
    assertThatThrownBy(() -> start(disk).from(keeper(2, copyOf(NODE, 2)), position(2)));
    disk.failing = false;
    byte[] whole = Files.readAllBytes(disk.spareFile());

    for (int at = 0; at < 80; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 4;
      Files.write(disk.spareFile(), damaged);
      assertThat(start(disk).reached()).as("byte %d", at).isEqualTo(Position.START);
      assertThat(disk.records).isEmpty();
    }
  }

  /** A start reads the disk in order to check it. A copy that follows needs no old record. */
  private static Restore start(Disk disk) {
    disk.mayScan = true;
    Restore restore = new Restore(new LogKey(NODE), disk);
    disk.mayScan = false;
    return restore;
  }

  @Test
  void aCopyThatWaitsOnTheDiskIsReadAgainAfterAFailedRead() throws Exception {
    Disk disk = diskAt(1);
    disk.failing = true;
    assertThatThrownBy(() -> start(disk).from(keeper(2, copyOf(NODE, 2)), position(2)));
    disk.failing = false;
    Path whole = Files.move(disk.spareFile(), folder.resolve("whole"));
    Files.createDirectory(disk.spareFile()); // Every read of a folder fails.
    AtomicInteger tries = new AtomicInteger();
    disk.whenCleared =
        () -> {
          if (tries.incrementAndGet() == 2) {
            assertThat(disk.spareFile().toFile().delete()).isTrue();
            assertThat(whole.toFile().renameTo(disk.spareFile().toFile())).isTrue();
          }
        };

    assertThat(start(disk).reached()).isEqualTo(position(2));
    assertThat(disk.records).isEqualTo(diskAt(2).records);
  }

  private static Position position(int state) {
    return new Position(Position.FIRST_SEALED_EPOCH, state);
  }

  private static List<Write> records(int state) {
    return Stream.of(1, 2, 3)
        .map(
            party ->
                new Write(
                    Records.prefix(party, Records.Kind.PARTY),
                    new byte[] {(byte) state, party.byteValue()}))
        .toList();
  }

  private static List<Write> copyOf(Identity node, int state) {
    List<Write> copy = new ArrayList<>();
    records(state).stream().map(new RecordCipher(node)::seal).forEach(copy::add);
    StateDigest digest = new StateDigest();
    copy.forEach(digest::add);
    copy.addFirst(new LogKey(node).notary().copy(position(state), Membership.NONE, 0, digest));
    return copy;
  }

  private Disk diskAt(int state) throws IOException, InterruptedException {
    Disk disk = new Disk();
    start(disk).from(keeper(state, copyOf(NODE, state)), position(state));
    return disk;
  }

  private static Source keeper(int state, List<Write> copy) {
    return keeper(() -> part(state, copy));
  }

  private static Copy part(int state, List<Write> copy) {
    return new Copy(position(state), 0, true, Writes.encode(copy));
  }

  private static Source keeper(Supplier<Copy> offers) {
    return new Source() {
      @Override
      public Message fetch(List<Position> after) {
        return offers.get();
      }

      @Override
      public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
        sink.accept(first.writes());
      }
    };
  }

  private static Source cutShort(boolean byAnInterrupt) {
    return new Source() {
      @Override
      public Message fetch(List<Position> after) {
        return part(1, copyOf(NODE, 1));
      }

      @Override
      public void readCopy(Copy first, PartSink sink) throws IOException, InterruptedException {
        sink.accept(first.writes());
        if (byAnInterrupt) {
          throw new InterruptedException();
        }
        throw new IllegalStateException("the power is cut");
      }
    };
  }

  private final class Disk implements Cache {
    final Map<Blob, Blob> records = new HashMap<>();
    boolean failing;
    Runnable whenCleared = () -> {};
    boolean mayScan;
    private boolean synced;
    private long epoch;
    private volatile byte @Nullable [] lastSave;
    private byte @Nullable [] watermark;

    @Override
    public byte @Nullable [] watermark() {
      return watermark;
    }

    @Override
    public Path spareFile() {
      return folder.resolve("copy");
    }

    @Override
    public void sync() {
      synced = true;
    }

    /** A clearing is on the disk at once, and what was applied after it may not be. */
    void cutPower() {
      if (!synced) {
        clear();
      }
    }

    @Override
    public void setAside(@Nullable String damage) {
      clear();
    }

    @Override
    public long lastEpoch() {
      return epoch;
    }

    @Override
    public byte @Nullable [] lastSave() {
      return lastSave;
    }

    @Override
    public void noteLastSave(byte[] mark) {
      lastSave = mark;
    }

    @Override
    public void noteEpoch(long next) {
      epoch = next;
    }

    @Override
    public void clear() {
      whenCleared.run();
      synced = false;
      records.clear();
      watermark = null;
    }

    @Override
    public void apply(List<Write> writes, byte @Nullable [] next) {
      if (failing) {
        throw new IllegalStateException("the power is cut");
      }
      for (Write write : writes) {
        byte[] value = write.value();
        records.compute(new Blob(write.key()), (_, _) -> value == null ? null : new Blob(value));
      }
      watermark = next == null ? watermark : next;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      throw new UnsupportedOperationException("a copy needs no old record");
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
      assertThat(mayScan).as("a copy needs no old record").isTrue();
      var _ =
          records.entrySet().stream()
              .allMatch(each -> visitor.test(each.getKey().bytes(), each.getValue().bytes()));
    }
  }
}
