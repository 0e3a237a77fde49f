package org.keelrow.rules;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.keelrow.protocol.codec.BitIn;
import org.keelrow.protocol.codec.BitOut;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * A portfolio's net lots. Each index stores its months from the first to the last that has any, at
 * the width of the largest. So three indexes of 15 months always fit, at 8,191 lots each.
 *
 * @param bySlot what the first end has bought, or if negative sold; never 0
 */
public record Lots(SortedMap<Slot, Long> bySlot) implements Writable {
  public static final Lots NONE = new Lots(new TreeMap<>());

  /** What the rest of a state leaves at its longest, so that a margin step always fits. */
  static final int MOST_BYTES = 89;

  private static final int MONTH_BITS = 6;
  private static final int WIDTH_BITS = 5;

  /** A month of an index, both counted from 0 as in the terms. */
  public record Slot(int index, int month) implements Comparable<Slot> {
    public Slot {
      Refusal.INVALID.unless(
          index >= 0
              && index < PortfolioTerms.MOST_INDEXES
              && month >= 0
              && month < PortfolioTerms.MOST_MONTHS,
          "the portfolio has no such index or month");
    }

    @Override
    public int compareTo(Slot other) {
      return index != other.index ? index - other.index : month - other.month;
    }
  }

  public Lots {
    bySlot = Collections.unmodifiableSortedMap(new TreeMap<>(bySlot));
    for (long lots : bySlot.values()) {
      Refusal.INVALID.unless(
          lots != 0 && Math.abs(lots) <= ForwardTerms.MAX_LOTS,
          "a month has at most 1,000,000 lots");
    }
  }

  static Lots read(In in) {
    SortedMap<Slot, Long> bySlot = new TreeMap<>();
    BitIn bits = new BitIn(in);
    long indexes = bits.read(PortfolioTerms.MOST_INDEXES);
    for (int index = 0; index < PortfolioTerms.MOST_INDEXES; index++) {
      if ((indexes >> index & 1) == 1) {
        int first = (int) bits.read(MONTH_BITS);
        int span = (int) bits.read(MONTH_BITS);
        int width = (int) bits.read(WIDTH_BITS);
        long all = 0;
        for (int n = 0; n < span; n++) {
          long stored = bits.read(width);
          Malformed.unless(stored != 0 || (n > 0 && n < span - 1), "padded months");
          if (stored != 0) {
            bySlot.put(new Slot(index, first + n), (stored >>> 1) ^ -(stored & 1));
          }
          all |= stored;
        }
        Malformed.unless(all != 0 && widthOf(all) == width, "padded lots");
      }
    }
    bits.end();
    return new Lots(bySlot);
  }

  public boolean isEmpty() {
    return bySlot.isEmpty();
  }

  /** Refuses a trade that would not fit. */
  Lots plus(PortfolioTrade trade) {
    SortedMap<Slot, Long> next = new TreeMap<>(bySlot);
    for (Slot slot : trade.slots()) {
      next.merge(slot, trade.lots(), (held, more) -> held + more == 0 ? null : held + more);
    }
    Lots lots = new Lots(next);
    Refusal.INVALID.unless(
        lots.encode().length <= MOST_BYTES,
        "the portfolio has no room for so many months and lots; open another for this trade");
    return lots;
  }

  @Override
  public void write(Out out) {
    SortedMap<Integer, NavigableMap<Integer, Long>> byIndex = new TreeMap<>();
    bySlot.forEach(
        (slot, lots) ->
            byIndex
                .computeIfAbsent(slot.index, _ -> new TreeMap<>())
                .put(slot.month, (lots << 1) ^ (lots >> 63)));
    BitOut bits = new BitOut(out);
    bits.write(
        byIndex.keySet().stream().mapToInt(index -> 1 << index).sum(), PortfolioTerms.MOST_INDEXES);
    for (NavigableMap<Integer, Long> months : byIndex.values()) {
      int width = widthOf(Collections.max(months.values()));
      bits.write(months.firstKey(), MONTH_BITS);
      bits.write(months.lastKey() - months.firstKey() + 1L, MONTH_BITS);
      bits.write(width, WIDTH_BITS);
      for (int month = months.firstKey(); month <= months.lastKey(); month++) {
        bits.write(months.getOrDefault(month, 0L), width);
      }
    }
    bits.end();
  }

  private static int widthOf(long stored) {
    return Long.SIZE - Long.numberOfLeadingZeros(stored);
  }
}
