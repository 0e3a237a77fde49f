package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Records.Kind;
import org.keelrow.protocol.store.Write;

class KeyFilterTest {
  private static final int STORED = 3_000;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final Deque<byte[]> stored = new ArrayDeque<>();

  @Test
  void itKnowsEveryStoredKeyAndFewOthersWhileRecordsComeAndGo() {
    try (RocksCache disk = new RocksCache(folder)) {
      disk.apply(newRecords(STORED), new byte[] {1});
      KeyFilter filter = new KeyFilter(disk, 500);
      assertThat(newKeysToRead(filter)).isEqualTo(1000);

      for (int step = 0; step < 600; step++) {
        List<Write> writes = newRecords(50);
        while (stored.size() > STORED) {
          writes.add(new Write(stored.remove(), null));
        }
        disk.apply(writes, null);
        filter.onWritten(writes);

        assertThat(stored.stream().filter(filter::isAbsent)).isEmpty();
        if (step > 100) {
          assertThat(newKeysToRead(filter)).isLessThan(100);
        }
      }
    }
  }

  private List<Write> newRecords(int count) {
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      stored.add(anyKey());
      writes.add(new Write(stored.getLast(), new byte[1]));
    }
    return writes;
  }

  private long newKeysToRead(KeyFilter filter) {
    return Stream.generate(this::anyKey).limit(1000).filter(key -> !filter.isAbsent(key)).count();
  }

  private byte[] anyKey() {
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    return Records.key(250 + random.nextInt(20), kind, random.nextLong());
  }
}
