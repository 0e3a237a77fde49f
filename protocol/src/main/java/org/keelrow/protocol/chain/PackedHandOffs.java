package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.codec.BitIn;
import org.keelrow.protocol.codec.BitOut;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * The layout of a transaction's short hand-offs. Each number is its distance from the least in its
 * column, in as many bits as the column needs, so what the items share takes no room.
 */
public final class PackedHandOffs {
  private static final int HASH_BYTES = 32;
  private static final Column[] COLUMNS = Column.values();

  private enum Column {
    CHANNELS(LeaseTerms.MAX_HUBS + 1),
    HOP(LeaseTerms.MAX_HUBS),
    OWN_CHANNEL(Integer.MAX_VALUE),
    END_CHANNEL(Integer.MAX_VALUE),
    HUB_CHANNEL(Integer.MAX_VALUE),
    STAKE(In.MAX_CENTS),
    ARM_BY(1L << 62),
    NONCE(1L << 62);

    final long limit;

    Column(long limit) {
      this.limit = limit;
    }

    static Column ofChannel(int index, int channels, int hop) {
      if (index == hop) {
        return OWN_CHANNEL;
      }
      return index == 0 || index == channels - 1 ? END_CHANNEL : HUB_CHANNEL;
    }
  }

  private final long[] least = new long[COLUMNS.length];
  private final long[] most = new long[COLUMNS.length];
  private final int[] numbers = new int[COLUMNS.length];
  private int items;

  /** Makes room for one more. */
  public void add(Item.ShortHandOff item) {
    items++;
    forEachNumber(
        item,
        (column, value) -> {
          int i = column.ordinal();
          least[i] = numbers[i]++ == 0 ? value : Math.min(least[i], value);
          most[i] = Math.max(most[i], value);
        });
  }

  /** The size of those added so far, without their count. */
  public int bytes() {
    int ranges = 0;
    int bits = 0;
    for (int i = 0; i < COLUMNS.length; i++) {
      ranges += countBytes(least[i]) + countBytes(most[i] - least[i]);
      bits += numbers[i] * width(i);
    }
    return items == 0 ? 0 : ranges + items * HASH_BYTES + Math.ceilDiv(bits, Byte.SIZE);
  }

  static void write(List<Item> items, Out out) {
    List<Item.ShortHandOff> all = items.stream().map(Item.ShortHandOff.class::cast).toList();
    var layout = new PackedHandOffs();
    all.forEach(layout::add);
    out.list(all.stream().map(Item.ShortHandOff::contract).toList());
    for (int i = 0; i < COLUMNS.length; i++) {
      out.count(layout.least[i]).count(layout.most[i] - layout.least[i]);
    }
    var bits = new BitOut(out);
    ObjLongConsumer<Column> writer =
        (column, value) ->
            bits.write(value - layout.least[column.ordinal()], layout.width(column.ordinal()));
    all.forEach(item -> forEachNumber(item, writer));
    bits.end();
  }

  static List<Item> read(In in) {
    List<Hash> contracts = in.list(Params.MAX_TX_BYTES, Hash::read);
    var stated = new PackedHandOffs();
    for (int i = 0; i < COLUMNS.length; i++) {
      stated.least[i] = in.upTo(COLUMNS[i].limit);
      stated.most[i] = stated.least[i] + in.upTo(COLUMNS[i].limit - stated.least[i]);
    }
    var bits = new BitIn(in);
    ToLongFunction<Column> reader = column -> stated.readNumber(column.ordinal(), bits);
    var found = new PackedHandOffs();
    List<Item> items = new ArrayList<>(contracts.size());
    for (Hash contract : contracts) {
      Item.ShortHandOff item = itemOf(contract, reader);
      found.add(item);
      items.add(item);
    }
    bits.end();
    Malformed.unless(
        Arrays.equals(stated.least, found.least) && Arrays.equals(stated.most, found.most),
        "a column is wider than its numbers");
    return items;
  }

  private static void forEachNumber(Item.ShortHandOff item, ObjLongConsumer<Column> visitor) {
    int channels = item.channels().size();
    visitor.accept(Column.CHANNELS, channels);
    visitor.accept(Column.HOP, item.hop());
    for (int i = 0; i < channels; i++) {
      visitor.accept(Column.ofChannel(i, channels, item.hop()), item.channels().get(i));
    }
    visitor.accept(Column.STAKE, item.stakes().first());
    visitor.accept(Column.STAKE, item.stakes().second());
    visitor.accept(Column.ARM_BY, item.armBy());
    visitor.accept(Column.NONCE, item.nonce());
  }

  private static Item.ShortHandOff itemOf(Hash contract, ToLongFunction<Column> next) {
    int count = (int) next.applyAsLong(Column.CHANNELS);
    int hop = (int) next.applyAsLong(Column.HOP);
    List<Integer> channels = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      channels.add((int) next.applyAsLong(Column.ofChannel(i, count, hop)));
    }
    return new Item.ShortHandOff(
        contract,
        channels,
        hop,
        new Amounts(next.applyAsLong(Column.STAKE), next.applyAsLong(Column.STAKE)),
        next.applyAsLong(Column.ARM_BY),
        next.applyAsLong(Column.NONCE));
  }

  private long readNumber(int column, BitIn bits) {
    long distance = bits.read(width(column));
    Malformed.unless(distance <= most[column] - least[column], "number out of range");
    return least[column] + distance;
  }

  private int width(int column) {
    return bitsIn(most[column] - least[column]);
  }

  /** What {@link Out#count} writes. */
  private static int countBytes(long value) {
    return Math.max(1, Math.ceilDiv(bitsIn(value), 7));
  }

  private static int bitsIn(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
