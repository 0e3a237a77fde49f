package org.keelrow.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

class PackedHandOffsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void numbersOfEveryWidthReadBackAndTakeTheBytesThatWereCounted() {
    for (int round = 0; round < 2000; round++) {
      var items = Stream.generate(this::any).limit(random.nextInt(1, 6)).toList();
      var counted = new PackedHandOffs();
      items.forEach(counted::add);
      byte[] bytes = packed(items);

      assertThat(In.decode(bytes, PackedHandOffs::read)).isEqualTo(items);
      assertThat(bytes).hasSize(1 + counted.bytes());
    }
  }

  @Test
  void changedBytesAreRefusedOrAreTheOnlyFormOfOtherHandOffs() {
    int refused = 0;
    for (int round = 0; round < 10_000; round++) {
      byte[] bytes = packed(List.of(any(), any(), any()));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        List<Item> read = In.decode(bytes, PackedHandOffs::read);
        assertThat(packed(read)).isEqualTo(bytes);
        read.forEach(item -> assertThat(In.decode(item.encode(), Item::read)).isEqualTo(item));
      } catch (Malformed expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1000, 9000);
  }

  private Item.ShortHandOff any() {
    List<Integer> channels =
        Stream.generate(() -> (int) upTo(Integer.MAX_VALUE)).limit(random.nextInt(2, 8)).toList();
    return new Item.ShortHandOff(
        new Hash(random.nextLong(), 1, 2, 3),
        channels,
        random.nextInt(channels.size()),
        new Amounts(upTo(In.MAX_CENTS), upTo(In.MAX_CENTS)),
        upTo(1L << 62),
        upTo(1L << 62));
  }

  private long upTo(long most) {
    return random.nextInt(8) == 0 ? most : random.nextLong(most) >> random.nextInt(64);
  }

  private static byte[] packed(List<? extends Item> items) {
    Out out = new Out();
    PackedHandOffs.write(List.copyOf(items), out);
    return out.toBytes();
  }
}
