package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class RecordPoolTest {
  private final Random random = new Random(1);

  private static byte[] key(int account, long first, long last) {
    return Records.key(account, Records.Kind.CONTRACT, new Hash(first, 0, 0, last));
  }

  private byte[] value(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  @Test
  void givesTheLastValueOrNoneWhileRecordsGrowShrinkAndOverflowIt() {
    RecordPool hot = new RecordPool(4 << 20);
    byte[][] last = new byte[20_000][];
    int found = 0;
    for (int step = 0; step < 300_000; step++) {
      int written = random.nextInt(last.length);
      int length = random.nextInt(100) == 0 ? random.nextInt(10_000) : random.nextInt(700);
      last[written] = random.nextInt(20) == 0 ? null : value(length);
      hot.put(new Write(key(written % 2, 0, written / 2), last[written]), memberOf(last[written]));
      if (step % 5_000 == 0) {
        hot.resize((1 + random.nextInt(2)) << 22);
      }

      int read = random.nextInt(last.length);
      byte[] value = hot.find(key(read % 2, 0, read / 2));
      if (value != null) {
        assertThat(Arrays.equals(value, last[read])).as("step %d", step).isTrue();
        assertThat(hot.memberOf(key(read % 2, 0, read / 2))).isEqualTo(memberOf(value));
        found++;
      }
    }
    assertThat(found).isBetween(30_000, 150_000);
  }

  @Test
  void aReadThatAWriteMayHaveOvertakenIsNotKept() {
    RecordPool hot = new RecordPool(4 << 20);
    byte[] last = value(300);
    hot.offer(key(1, 0, 5), last, () -> true);
    hot.offer(key(1, 0, 5), value(300), () -> false);
    assertThat(hot.find(key(1, 0, 5))).isEqualTo(last);
  }

  @Test
  void rewritingRecordsThatFitForgetsNone() {
    RecordPool hot = new RecordPool(16 << 20);
    for (int step = 0; step < 200_000; step++) {
      hot.put(new Write(key(7, 0, step % 10_000), value(400)), null);
    }
    assertThat(IntStream.range(0, 10_000)).allMatch(each -> hot.find(key(7, 0, each)) != null);
  }

  @Test
  void keysWithOneHashNeverGetEachOthersValues() {
    RecordPool hot = new RecordPool(4 << 20, 0);
    hot.put(new Write(key(1, 1, 5), value(300)), memberOf(value(300)));

    assertThat(hot.find(key(1, 2, 5))).isNull();
    assertThat(hot.memberOf(key(1, 2, 5))).isNull();

    byte[] later = value(200);
    hot.put(new Write(key(1, 2, 5), later), null);

    assertThat(hot.find(key(1, 2, 5))).isEqualTo(later);
    assertThat(hot.find(key(1, 1, 5))).isNull();
  }

  private static @Nullable Member memberOf(byte @Nullable [] value) {
    return value == null || value.length % 7 == 0
        ? null
        : new Member(Hash.of(value), value.length + 60);
  }
}
