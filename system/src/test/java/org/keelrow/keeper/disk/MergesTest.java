package org.keelrow.keeper.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.Keepers;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class MergesTest {
  private static final int SPACE = 7;
  private static final int READERS = 4;
  private static final int RECORDS = 64;
  private static final int VALUE_BYTES = 1000;
  private static final long STAGE_BYTES = RECORDS * VALUE_BYTES;
  private static final Limits LIMITS = new Limits(1 << 10, 3, STAGE_BYTES);

  @TempDir Path folder;

  @Test
  void newRecordsAreWrittenOnce() throws Exception {
    try (Database database = new Database(folder, LIMITS)) {
      for (int file = 1; file < Merges.MOST_FILES; file++) {
        add(database, file * RECORDS, value(file));
      }
      assertThat(tables()).isEqualTo(Merges.MOST_FILES - 1);
    }
  }

  @Test
  void tooManyFilesAreMergedAndTheLatestValuesStay() throws Exception {
    int files = Merges.MOST_FILES + 20;
    try (Database database = new Database(folder, LIMITS)) {
      for (int file = 1; file <= files; file++) {
        add(database, file * (RECORDS - 1), value(file)); // It rewrites one of the file before.
      }
      Keepers.await("a merge", () -> tables() < Merges.MOST_FILES);
      for (int file = 1; file <= files; file++) {
        assertThat(database.get(SPACE, key(file * (RECORDS - 1L)))).isEqualTo(value(file));
      }
    }
  }

  @Test
  void withFewDescriptorsTheTablesAreMergedAtTheStartAndStayFew() throws Exception {
    int aFamily = 7;
    try (Database database = new Database(folder, LIMITS, 2000)) {
      for (int file = 1; file <= 42; file++) {
        add(database, file * (RECORDS - 1), value(file));
      }
    }
    try (Database database = new Database(folder, LIMITS, aFamily * Family.COUNT)) {
      assertThat(tables()).isLessThanOrEqualTo(aFamily);
      for (int file = 43; file <= 60; file++) {
        add(database, file * (RECORDS - 1), value(file));
      }
      Keepers.await("a merge", () -> tables() < aFamily);
      for (int file = 1; file <= 60; file++) {
        assertThat(database.get(SPACE, key(file * (RECORDS - 1L)))).isEqualTo(value(file));
      }
    }
  }

  @RepeatedTest(5)
  void filesThatWereBeingReadAsTheirMergeEndedAreDeletedToo() throws Exception {
    AtomicBoolean reading = new AtomicBoolean(true);
    try (Database database = new Database(folder, LIMITS);
        ExecutorService readers = Executors.newFixedThreadPool(READERS)) {
      for (int file = 1; file < Merges.MOST_FILES; file++) {
        add(database, file * RECORDS, value(file));
      }
      for (int reader = 0; reader < READERS; reader++) {
        readers.execute(
            () -> {
              while (reading.get()) {
                database.get(SPACE, key(RECORDS));
              }
            });
      }
      try {
        add(database, 0, value(0));
        Keepers.await("a merge", () -> tables() < Merges.MOST_FILES);
      } finally {
        reading.set(false);
      }
    }
  }

  @Test
  void oldValuesGiveUpTheirRoom() throws Exception {
    try (Database database = new Database(folder, LIMITS)) {
      for (int round = 1; round <= 10; round++) {
        add(database, 0, value(round));
      }
      Keepers.await("a merge", () -> database.bytes(SPACE) < 3 * STAGE_BYTES);
      assertThat(database.get(SPACE, key(0))).isEqualTo(value(10));
    }
  }

  @Test
  void oldValuesAreRememberedThroughRestarts() throws Exception {
    try (Database database = new Database(folder, LIMITS)) {
      for (int file = 0; file < 10; file++) {
        add(database, file * RECORDS, value(0));
      }
    }
    for (int file = 0; file < 6; file++) {
      try (Database database = new Database(folder, LIMITS)) {
        add(database, file * RECORDS, value(1));
      }
    }
    try (Database database = new Database(folder, LIMITS)) {
      database.add(new Stage(), _ -> {});
      Keepers.await("a merge", () -> database.bytes(SPACE) < 15 * STAGE_BYTES);
    }
  }

  @Test
  void deletedRecordsGiveUpTheirRoom() throws Exception {
    try (Database database = new Database(folder, LIMITS)) {
      for (byte[] value : Arrays.asList(value(1), null)) {
        for (int file = 0; file < 10; file++) {
          add(database, file * RECORDS, value);
        }
      }
      Keepers.await("a merge", () -> database.bytes(SPACE) < 2 * STAGE_BYTES);
      assertThat(database.get(SPACE, key(0))).isNull();
    }
  }

  @Test
  void aDroppedSpaceGivesUpItsRoomAndStaysDropped() throws Exception {
    try (Database database = new Database(folder, LIMITS)) {
      for (int file = 0; file < 10; file++) {
        add(database, file * RECORDS, value(file));
      }
      database.commit(List.of(), List.of(SPACE));
      Keepers.await("a merge", () -> database.bytes(SPACE) < STAGE_BYTES);
    }
    try (Database database = new Database(folder, LIMITS)) {
      assertThat(database.get(SPACE, key(0))).isNull();
    }
  }

  private static void add(Database database, int first, byte @Nullable [] value) {
    Stage stage = new Stage();
    for (int record = first; record < first + RECORDS; record++) {
      stage.add(SPACE, Writes.encode(List.of(new Write(key(record), value))));
    }
    database.add(stage, _ -> {});
  }

  /** All are of one family. */
  private static byte[] key(long record) {
    return Records.key(1, Records.Kind.LEASE, record << Byte.SIZE);
  }

  private static byte[] value(int round) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) round);
    return value;
  }

  private int tables() {
    return requireNonNull(folder.toFile().list((_, name) -> name.endsWith(".sst"))).length;
  }
}
