package org.keelrow.node.api.results;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The heights after which reports ask how things stood. Of the steps between two of them only one
 * is kept, so what a contract takes of the heap does not grow with its trading.
 */
final class DayEnds {
  private final long[] heights;

  DayEnds(LongStream heights) {
    this.heights = heights.sorted().distinct().toArray();
  }

  long first() {
    return heights[0];
  }

  /** Whether one of them is at or after a height, and before another. */
  boolean separates(long earlier, long later) {
    int place = Arrays.binarySearch(heights, earlier);
    int next = place < 0 ? -place - 1 : place;
    return next < heights.length && heights[next] < later;
  }

  /** Whether it has all of the other's that are before a height. */
  boolean hasAll(DayEnds other, long before) {
    return Arrays.stream(other.heights)
        .allMatch(height -> height >= before || Arrays.binarySearch(heights, height) >= 0);
  }
}
