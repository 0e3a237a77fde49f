package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.protocol.store.Write;

class DeltasTest {
  private static final int SEEDS = Integer.getInteger("deltas.seeds", 40);

  private final Disk disk = new Disk();
  private Run run = new Run(disk, 1 << 20);

  @Test
  void aDeltaGivesBackAnyValue() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] base = bytes(random, random.nextInt(i % 50 == 0 ? Delta.LONGEST + 1 : 40));
      byte[] value = edited(random, base);
      byte[] delta = Delta.between(base, value);
      assertThat(Delta.apply(base, delta)).isEqualTo(value);
      assertThat(delta.length).isLessThanOrEqualTo(2 * Delta.LONGEST);
    }
  }

  @Test
  void anUnshownVersionCostsLittleMoreThanItsSignatures() {
    byte[] rest = new byte[150];
    new SplittableRandom(2).nextBytes(rest);
    byte[] unshown = new Unshown(new Answer.OnContract(version(1, 1))).before(value(1, 2, rest));
    run.saveAll(new Write(key(1), value(1, 1, rest)));
    int before = disk.bytes();

    run.saveAll(new Write(key(1), unshown, true));

    assertThat(run.records.get(key(1))).isEqualTo(unshown);
    assertThat(disk.bytes() - before).isLessThan(240).isLessThan(unshown.length / 2);
  }

  @Test
  void aWriteThatShowsKeepersANewAnswerGoesWhole() {
    run.saveAll(new Write(key(1), value(1, 1, new byte[40])));

    run.saveAll(new Write(key(1), value(1, 2, new byte[40]), true));

    assertThat(disk.get(key(1))).isEqualTo(value(1, 2, new byte[40]));
    assertThat(disk.records).hasSize(1);
  }

  @Test
  void aDeltaThatIsLeftIsFolded() {
    byte[] left = value(1, 1, new byte[] {7});
    run.saveAll(new Write(key(1), value(1, 1, new byte[0])), new Write(key(1), left, true));
    run.saveAll(new Write(key(2), value(2, 1, new byte[0])));
    assertThat(disk.get(key(1))).isNotEqualTo(left);

    for (int i = 0; i <= Deltas.ENTRIES_UNTIL_FOLDED; i++) {
      run.saveAll(new Write(key(2), value(2, 1, new byte[] {(byte) i}), true));
    }
    run.saveAll(new Write(key(2), null));

    assertThat(disk.get(key(1))).isEqualTo(left);
    assertThat(disk.records).hasSize(1);
  }

  @Test
  void aStartSkipsADeltaWhoseRecordHasSinceReturnedToItsBase() {
    Write base = new Write(key(1), value(1, 1, new byte[0]));
    run.saveAll(base, new Write(key(2), value(2, 1, new byte[0])));
    run.saveAll(
        new Write(key(1), value(1, 1, new byte[1]), true),
        new Write(key(2), value(2, 1, new byte[1]), true));
    run.saveAll(base);

    assertThat(folds().stream().map(Write::key)).containsExactly(key(2));
  }

  @Test
  void aDeltaIsDroppedAndNotFoldedOntoAnotherBaseOnceTheStoreIsKnownToBeWhole() {
    byte[] own = value(3, 1, new byte[1]);
    for (int id = 1; id <= 3; id++) {
      run.saveAll(new Write(key(id), value(id, 1, new byte[0])));
    }
    run.saveAll(
        new Write(key(1), value(1, 1, new byte[1]), true),
        new Write(key(2), value(2, 1, new byte[1]), true),
        new Write(key(3), own, true));
    byte[] later = value(1, 2, new byte[0]);
    disk.records.put(key(1), later);
    disk.records.remove(key(2));

    assertThatThrownBy(() -> new Run(disk, 0).deltas.restore(disk, () -> fail("not whole")))
        .hasMessage("not whole");
    run = new Run(disk, 0);
    run.deltas.restore(disk, () -> {}).forEach(run::saveAll);

    assertThat(disk.records.values()).containsExactly(later, own);
  }

  @Test
  void aPageOf090IsFoldedUnlessItsDeltaPlainlyDoesNotFit() {
    byte[] base = value(1, 1, new byte[40]);
    byte[] next = value(1, 1, new byte[41]);
    run.saveAll(new Write(key(1), base));
    run.saveAll(new Write(key(1), next, true));
    byte[] asIn090 = Records.begin(null).bytes(key(1)).bytes(Delta.between(base, next)).toBytes();
    byte[] page =
        disk.records.put(Records.key(Records.LOG_ACCOUNT, Records.Kind.DELTAS, 1), asIn090);
    assertThat(page)
        .as("one more delta, with no key")
        .startsWith(asIn090)
        .hasSize(asIn090.length + 6);

    assertThat(folds()).map(Write::value).containsExactly(next);

    byte[] shorter = value(1, 2, new byte[0]);
    disk.records.put(key(1), shorter);
    assertThat(new Run(disk, 0).deltas.restore(disk, () -> {}))
        .map(Write::value)
        .containsExactly(shorter);
  }

  @Test
  void noneIsWrittenUnderAnEditionThat080CanServe() {
    run.edition = 4;
    byte[] next = value(1, 1, new byte[1]);
    run.saveAll(new Write(key(1), value(1, 1, new byte[0])));

    run.saveAll(new Write(key(1), next, true));

    assertThat(disk.records.values()).containsExactly(next);
  }

  private List<Write> folds() {
    return new Run(disk, 0).deltas.restore(disk, () -> fail("a delta does not fit"));
  }

  @Test
  void aFoldNeverOvertakesALaterWrite() {
    run.saveAll(
        new Write(key(1), value(1, 1, new byte[0])),
        new Write(key(1), value(1, 1, new byte[1]), true),
        new Write(key(2), value(2, 1, new byte[0])));
    for (int i = 0; i < 2 * Deltas.ENTRIES_UNTIL_FOLDED; i++) {
      run.append(List.of(new Write(key(2), value(2, 1, new byte[] {(byte) i}), true)));
    }
    byte[] later = value(1, 1, new byte[2]);
    run.append(List.of(new Write(key(1), later, true)));

    while (!run.appended.isEmpty()) {
      run.commit(1);
      run.save(1);
    }

    assertThat(new Run(disk, 1 << 20).start(Integer.MAX_VALUE)).isTrue();
    assertThat(disk.get(key(1))).isEqualTo(later);
  }

  @Test
  void pastItsBoundItWritesWhole() {
    run = new Run(disk, 10_000);
    for (int i = 0; i < 100; i++) {
      run.saveAll(new Write(key(i), value(i, 1, new byte[0])));
      run.saveAll(new Write(key(i), value(i, 1, new byte[1]), true));
    }

    assertThat(folds()).hasSizeBetween(5, 20);
    assertThat(disk.get(key(99))).isEqualTo(value(99, 1, new byte[1]));
  }

  @Test
  void aScanShowsADeltaThatEndsWhileItRuns() {
    byte[] passing = value(2, 1, new byte[] {1});
    run.saveAll(
        new Write(key(1), value(1, 1, new byte[0])),
        new Write(key(2), value(2, 1, new byte[0])),
        new Write(key(2), passing, true));
    List<byte[]> seen = new ArrayList<>();

    byte[] prefix = Records.prefix(1, Records.Kind.CONTRACT);
    run.records.scan(
        prefix,
        prefix,
        (_, value) -> {
          run.saveAll(new Write(key(2), value(2, 2, new byte[0])));
          return seen.add(value);
        });

    assertThat(seen.getLast()).isEqualTo(passing);
  }

  /** Splits, commits and saves each run behind the last, and a crash may also cut a start short. */
  @Test
  void readersKeepersAndEveryStartSeeWhatWasSaved() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      disk.records.clear();
      disk.meant.clear();
      long bound = seed % 4 == 0 ? 5_000 : 1 << 20;
      run = new Run(disk, bound);
      for (int step = 0; step < 6_000; step++) {
        switch (random.nextInt(4)) {
          case 0, 1 -> run.append(batch(random, step));
          case 2 -> run.commit(1 + random.nextInt(4));
          default -> run.save(1 + random.nextInt(2));
        }
        if (random.nextInt(seed % 2 == 0 ? 3_000 : 100) == 0) {
          do {
            run = new Run(disk, bound);
          } while (!run.start(random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(5)));
        }
      }
    }
  }

  /** Most records are left alone for long, so that their deltas are folded. */
  private List<Write> batch(SplittableRandom random, int step) {
    List<Write> batch = new ArrayList<>();
    for (int i = random.nextInt(step % 200 == 0 ? 120 : 4); i >= 0; i--) {
      int id = random.nextInt(step % 200 == 0 || random.nextInt(10) == 0 ? 150 : 4);
      long number = run.numbers.merge(id, random.nextInt(4) == 0 ? 1L : 0, Long::sum);
      // Few different values, so that a record often returns to its base.
      byte[] value = value(id, number, new byte[random.nextInt(3) * 30]);
      if (random.nextInt(4) == 0) {
        var shown = new Unshown(new Answer.OnContract(version(id, number)));
        value = shown.before(value(id, number + 1, bytes(random, 20)));
      }
      batch.add(new Write(key(id), random.nextInt(20) == 0 ? null : value, random.nextInt(3) > 0));
    }
    return batch;
  }

  /** What keepers hold, and what its writers meant. A scan is of the records at its start. */
  private static final class Disk implements Store {
    final NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
    final Map<Blob, Write> meant = new HashMap<>();

    int bytes() {
      return records.values().stream().mapToInt(value -> value.length).sum();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return records.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
      new TreeMap<>(records.tailMap(from, true))
          .forEach(
              (key, value) -> {
                if (Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
                  var _ = visitor.test(key, value);
                }
              });
    }
  }

  /** A node from its start to its crash. */
  private static final class Run {
    private record Piece(List<Write> meant, List<Write> sealed, List<Deltas.Change> changes) {
      static Piece of(Deque<Piece> queue, int most) {
        var all = new Piece(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < most && !queue.isEmpty(); i++) {
          Piece next = queue.remove();
          all.meant.addAll(next.meant);
          all.sealed.addAll(next.sealed);
          all.changes.addAll(next.changes);
        }
        return all;
      }
    }

    final Map<Integer, Long> numbers = new HashMap<>();
    final WithDeltas records;
    int edition = Edition.LATEST;
    private final Disk disk;
    private final Deltas deltas;
    private final Map<Blob, Write> lastSealed = new HashMap<>();
    private final Deque<Piece> appended = new ArrayDeque<>();
    private final Deque<Piece> committed = new ArrayDeque<>();

    /** By key, the sealed writes that the log has yet to save. The digest needs their order. */
    private final Map<Blob, Deque<Write>> inOrder = new HashMap<>();

    Run(Disk disk, long bound) {
      this.disk = disk;
      this.records = new WithDeltas(disk);
      this.deltas =
          new Deltas(
              bound,
              key ->
                  lastSealed.get(new Blob(key)) instanceof Write last
                      ? last.value()
                      : disk.get(key),
              () -> edition);
    }

    /** Says whether so many saves were enough. */
    boolean start(int saves) {
      List<Write> folds = deltas.restore(disk, () -> fail("a delta does not fit"));
      folds.stream().limit(saves).forEach(this::saveAll);
      if (saves < folds.size()) {
        return false;
      }
      disk.meant.values().forEach(this::check);
      assertThat(disk.records.keySet()).allMatch(Records::mayHoldAnswer);
      return true;
    }

    void saveAll(Write... writes) {
      append(List.of(writes));
      commit(Integer.MAX_VALUE);
      save(Integer.MAX_VALUE);
    }

    void append(List<Write> batch) {
      Deltas.Split split = deltas.split(batch);
      appended.add(new Piece(batch, seal(split.whole()), split.changes()));
    }

    void commit(int batches) {
      Piece entry = Piece.of(appended, batches);
      entry.changes.addAll(deltas.endEntry(entry.changes, more -> entry.sealed.addAll(seal(more))));
      committed.add(entry);
    }

    void save(int entries) {
      Piece saved = Piece.of(committed, entries);
      for (Write write : saved.sealed) {
        assertThat(inOrder.getOrDefault(new Blob(write.key()), new ArrayDeque<>()).poll())
            .isSameAs(write);
        disk.records.compute(write.key(), (_, _) -> write.value());
      }
      records.onSaved(saved.changes);
      saved.meant.forEach(write -> disk.meant.put(new Blob(write.key()), write));
      for (List<Write> touched : List.of(saved.meant, saved.sealed)) {
        for (Write write : touched) {
          if (disk.meant.get(new Blob(write.key())) instanceof Write last) {
            check(last);
          }
        }
      }
    }

    private List<Write> seal(List<Write> writes) {
      for (Write write : writes) {
        lastSealed.put(new Blob(write.key()), write);
        inOrder.computeIfAbsent(new Blob(write.key()), _ -> new ArrayDeque<>()).add(write);
      }
      return writes;
    }

    private void check(Write meant) {
      assertThat(records.get(meant.key())).isEqualTo(meant.value());
      assertThat(answerIn(meant.key(), disk.get(meant.key())))
          .isEqualTo(answerIn(meant.key(), meant.value()));
    }

    private static @Nullable Answer answerIn(byte[] key, byte @Nullable [] value) {
      return value == null ? null : Records.answer(key, value);
    }
  }

  private static byte[] key(int id) {
    return Records.key(1, Records.Kind.CONTRACT, new Hash(id, 0, 0, 0));
  }

  private static byte[] value(int id, long number, byte[] rest) {
    return Records.beginContract(version(id, number)).raw(rest).toBytes();
  }

  private static Cosigned<ContractVersion> version(int id, long number) {
    var random = new SplittableRandom(number);
    byte[][] signatures = new byte[2][64];
    Arrays.stream(signatures).forEach(random::nextBytes);
    Hash lease = Hash.of(new byte[] {(byte) id});
    return new Cosigned<>(
        new ContractVersion(new Hash(id, 0, 0, 0), number + 1, number, lease, false, 0, Blob.EMPTY),
        new Signature(signatures[0]),
        new Signature(signatures[1]));
  }

  /** Of few different bytes, so that matches are many. */
  private static byte[] bytes(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    int kinds = 1 << random.nextInt(9);
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(kinds);
    }
    return bytes;
  }

  private static byte[] edited(SplittableRandom random, byte[] base) {
    var out = new ByteArrayOutputStream();
    for (int parts = random.nextInt(6); parts > 0; parts--) {
      int from = random.nextInt(base.length + 1);
      out.write(base, from, random.nextInt(base.length - from + 1));
      out.writeBytes(bytes(random, random.nextInt(8)));
    }
    return Arrays.copyOf(out.toByteArray(), Math.min(out.size(), Delta.LONGEST));
  }
}
