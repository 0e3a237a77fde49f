package org.keelrow.node.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Visits stored records and recent writes in one order, the most recent taking precedence. */
final class MergedScan {
  @SuppressWarnings("ArrayRecordComponent") // Never changed, and only compared by order.
  private record Recent(byte[] key, byte @Nullable [] value, int layer)
      implements Comparable<Recent> {
    @Override
    public int compareTo(Recent other) {
      int order = Arrays.compareUnsigned(key, other.key);
      return order != 0 ? order : layer - other.layer;
    }
  }

  /** A heap, since a scan for one page visits few of a busy party's writes. */
  private final Queue<Recent> recent;

  private final BiPredicate<byte[], byte[]> visitor;
  private byte @Nullable [] lastKey;
  private boolean wanted = true;

  /**
   * @param layers the newest first
   */
  MergedScan(
      List<RecentWrites> layers, byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    List<Recent> found = new ArrayList<>();
    for (int i = 0; i < layers.size(); i++) {
      int layer = i;
      layers
          .get(layer)
          .visit(
              prefix,
              each -> {
                byte[] key = each.write().key();
                if (key.length >= prefix.length
                    && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
                    && Arrays.compareUnsigned(key, from) >= 0) {
                  found.add(new Recent(key, each.write().value(), layer));
                }
              });
    }
    this.recent = new PriorityQueue<>(found);
    this.visitor = visitor;
  }

  boolean visitStored(byte[] key, byte[] value) {
    visitRecentUpTo(key);
    visit(key, value);
    return wanted;
  }

  void visitRecentUpTo(byte @Nullable [] last) {
    while (wanted
        && !recent.isEmpty()
        && (last == null || Arrays.compareUnsigned(recent.element().key, last) <= 0)) {
      Recent next = recent.remove();
      visit(next.key, next.value);
    }
  }

  private void visit(byte[] key, byte @Nullable [] value) {
    wanted = wanted && (value == null || Arrays.equals(key, lastKey) || visitor.test(key, value));
    lastKey = key;
  }
}
