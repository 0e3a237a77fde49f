package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

class StageTest {
  private final Random random = new Random(7);
  private final Stage stage = new Stage();
  private final TreeMap<byte[], Write> model = new TreeMap<>(Arrays::compareUnsigned);

  @Test
  void itHoldsTheLastWriteOfEachKeyAndGivesEachFamilyInOrder() {
    for (int use = 0; use < 2; use++) {
      for (int i = 0; i < 30_000; i++) {
        write(i % 10_000 == 5000 ? 1_500_000 : random.nextInt(200));
      }
      model.forEach(
          (key, write) -> {
            Write found = stage.find(ByteBuffer.wrap(key).getInt(), write.key());
            assertThat(Objects.requireNonNull(found).value()).isEqualTo(write.value());
          });
      for (int family = 0; family < Family.COUNT; family++) {
        assertVisits(family);
      }
      stage.clear();
      assertThat(stage.find(1, model.firstEntry().getValue().key())).isNull();
      model.clear();
    }
  }

  /** Keys come from few bytes, so that many repeat or start with one another. */
  private void write(int length) {
    byte[] key = new byte[5 + random.nextInt(9)];
    for (int i = 2; i < key.length; i++) {
      key[i] = (byte) (random.nextBoolean() ? 0 : random.nextInt(-1, 4));
    }
    byte[] value = new byte[length];
    random.nextBytes(value);
    Write write = new Write(key, random.nextInt(10) == 0 ? null : value);
    int space = 1 + random.nextInt(2);
    stage.add(space, Writes.encode(List.of(write)));
    model.put(ByteBuffer.allocate(4 + key.length).putInt(space).put(key).array(), write);
  }

  private void assertVisits(int family) {
    Iterator<byte[]> expected =
        model.keySet().stream()
            .filter(key -> Family.of(key, 4, key.length - 4) == family)
            .iterator();
    stage.visitSorted(
        family,
        (bytes, at, keyLength, valueLength) -> {
          byte[] key = expected.next();
          int end = at + keyLength;
          assertThat(Arrays.copyOfRange(bytes, at, end)).isEqualTo(key);
          assertThat(valueLength < 0 ? null : Arrays.copyOfRange(bytes, end, end + valueLength))
              .isEqualTo(Objects.requireNonNull(model.get(key)).value());
        });
    assertThat(expected.hasNext()).isFalse();
  }
}
