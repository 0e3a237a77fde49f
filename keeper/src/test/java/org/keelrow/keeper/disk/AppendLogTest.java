package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.DefaultLocale;
import org.keelrow.keeper.damage.Damage;

class AppendLogTest {
  private static final int HEADER = 8;
  private static final Limits SMALL = new Limits(4096, 3, 1 << 20);

  @Test
  void aCheckFindsAFlippedBitAndIsNotFooledByReusedFiles(@TempDir Path folder) throws IOException {
    try (AppendLog log = new AppendLog(folder, new Limits(4096, 3, 1 << 20))) {
      Runnable writeAFile =
          () -> {
            log.append(new byte[2000]);
            log.append(new byte[2000]);
            log.sync();
            log.release(log.end());
          };
      writeAFile.run();
      for (int pass = 0; pass < 3; pass++) {
        log.check(writeAFile);
      }
      Path last = folder.resolve("%010d.log".formatted(log.end() >> 32));
      byte[] bytes = Files.readAllBytes(last);
      bytes[3000] ^= 1;
      Files.write(last, bytes);
      assertThatThrownBy(() -> log.check(() -> {})).isInstanceOf(Damage.Found.class);
    }
  }

  @Test
  void aDamagedFileGivesExactlyTheRecordsBeforeTheDamage(@TempDir Path folder) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> records = new ArrayList<>();
    try (AppendLog log = new AppendLog(folder, Limits.DEFAULT)) {
      for (int i = 0; i < 12; i++) {
        byte[] record = new byte[1 + random.nextInt(20)];
        random.nextBytes(record);
        records.add(record);
        log.append(record);
      }
      log.sync();
    }
    Path file = folder.resolve("0000000000.log");
    byte[] whole = Files.readAllBytes(file);
    int intact = 0;
    int end = HEADER + records.getFirst().length;
    int written = records.stream().mapToInt(record -> HEADER + record.length).sum();
    // Zeros follow the records to the end of a block, and damage there must cost none of them.
    for (int at = 0; at < written + 2 * HEADER; at++) {
      if (at == end && ++intact < records.size()) {
        end += HEADER + records.get(intact).length;
      }
      byte[] damaged = Arrays.copyOf(whole, random.nextInt(4) == 0 ? at : whole.length);
      if (at < damaged.length) {
        damaged[at] ^= (byte) random.nextInt(1, 256);
      }
      Files.write(file, damaged);
      List<byte[]> read = new ArrayList<>();
      try (AppendLog log = new AppendLog(folder, Limits.DEFAULT)) {
        log.replay(0, (record, _) -> read.add(record));
      }
      assertThat(read).as("damage at %d", at).containsExactlyElementsOf(records.subList(0, intact));
    }
  }

  @Test
  @DefaultLocale("ar-EG-u-nu-arab")
  void itIsReadAgainUnderALocaleWithItsOwnDigits(@TempDir Path folder) throws IOException {
    writeOneRecord(folder);
    assertThat(folder.resolve("0000000000.log")).exists();
    assertThat(replay(folder)).hasSize(1);
  }

  @Test
  void aFileThatWasNamedInOtherDigitsIsRead(@TempDir Path folder) throws Exception {
    writeOneRecord(folder);
    String name = "\u0660".repeat(10) + ".log";
    assumeTrue(
        Charset.forName(System.getProperty("sun.jnu.encoding")).newEncoder().canEncode(name));
    Files.move(folder.resolve("0000000000.log"), folder.resolve(name));
    assertThat(replay(folder)).hasSize(1);
  }

  @Test
  void itDoesNotOpenBesideAFileThatItCannotPlace(@TempDir Path folder) throws IOException {
    Files.createFile(folder.resolve("??????????.log"));
    assertThatThrownBy(() -> replay(folder)).hasMessageContaining("??????????.log is not named");
  }

  @Test
  void aFileThatCannotBeReadIsDamaged(@TempDir Path folder) throws IOException {
    try (AppendLog log = new AppendLog(folder, SMALL)) {
      log.append(new byte[10]);
      log.sync();
      Path file = folder.resolve("0000000000.log");
      Files.delete(file);
      Files.createDirectory(file); // It opens, and each read fails.
      assertThatThrownBy(() -> log.check(() -> {})).isInstanceOf(Damage.Found.class);
    }
  }

  private static void writeOneRecord(Path folder) throws IOException {
    try (AppendLog log = new AppendLog(folder, SMALL)) {
      log.append(new byte[10]);
      log.sync();
    }
  }

  private static List<byte[]> replay(Path folder) throws IOException {
    List<byte[]> read = new ArrayList<>();
    try (AppendLog log = new AppendLog(folder, SMALL)) {
      log.replay(0, (record, _) -> read.add(record));
    }
    return read;
  }
}
