package org.keelrow.keeper.disk;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;

/** Estimates how many stored bytes some new records replace, by looking up a few of them. */
final class GarbageSample implements Stage.Visitor {
  /** About how many look-ups a full stage costs. */
  private static final int LOOK_UPS = 512;

  /** So that deletions and short records are drawn too. */
  private static final int LEAST_WEIGHT = 256;

  private final ToIntFunction<byte[]> storedBytes;
  private final double bytesPerLookUp;
  private double garbage;

  /**
   * @param storedBytes the size of the stored record with a key, or 0
   */
  GarbageSample(Limits limits, ToIntFunction<byte[]> storedBytes) {
    this.storedBytes = storedBytes;
    this.bytesPerLookUp = (double) limits.stageBytes() / LOOK_UPS;
  }

  @Override
  public void visit(byte[] bytes, int at, int keyLength, int valueLength) {
    double chance = Math.min(1, Math.max(LEAST_WEIGHT, valueLength) / bytesPerLookUp);
    if (ThreadLocalRandom.current().nextDouble() < chance) {
      garbage += storedBytes.applyAsInt(Arrays.copyOfRange(bytes, at, at + keyLength)) / chance;
    }
    if (valueLength < 0) {
      garbage += keyLength;
    }
  }

  long bytes() {
    return (long) garbage;
  }
}
