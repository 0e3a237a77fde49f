package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.damage.Damage;

class AppendLogTest {
  private static final int HEADER = 8;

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
}
