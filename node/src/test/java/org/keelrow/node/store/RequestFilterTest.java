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

class RequestFilterTest {
  private static final int STORED = 3_000;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final Deque<byte[]> stored = new ArrayDeque<>();

  @Test
  void itKnowsEveryStoredIdAndFewOthersWhileIdsComeAndGo() {
    try (RocksCache disk = new RocksCache(folder)) {
      disk.apply(newRecords(STORED), new byte[] {1});
      RequestFilter filter = new RequestFilter(disk, 500);
      assertThat(newIdsToRead(filter)).isEqualTo(1000);

      for (int step = 0; step < 600; step++) {
        List<Write> writes = newRecords(50);
        while (stored.size() > STORED) {
          writes.add(new Write(stored.remove(), null));
        }
        disk.apply(writes, null);
        filter.onWritten(writes);

        assertThat(stored.stream().filter(filter::isAbsent)).isEmpty();
        assertThat(filter.isAbsent(anyKey(Kind.LEASE))).isFalse();
        if (step > 100) {
          assertThat(newIdsToRead(filter)).isLessThan(100);
        }
      }
    }
  }

  /** So many requests, among records that sort before and after them. */
  private List<Write> newRecords(int requests) {
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < requests; i++) {
      stored.add(anyKey(Kind.REQUEST));
      writes.add(new Write(stored.getLast(), new byte[1]));
      writes.add(new Write(anyKey(random.nextBoolean() ? Kind.LEASE : Kind.EVENTS), new byte[1]));
    }
    return writes;
  }

  private long newIdsToRead(RequestFilter filter) {
    return Stream.generate(() -> anyKey(Kind.REQUEST))
        .limit(1000)
        .filter(key -> !filter.isAbsent(key))
        .count();
  }

  private byte[] anyKey(Kind kind) {
    return Records.key(250 + random.nextInt(20), kind, random.nextLong());
  }
}
