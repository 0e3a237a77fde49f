package org.keelrow.world;

import static org.keelrow.world.Binder.PROCEED;

import java.util.SplittableRandom;

/** The JDK's sources of randomness. A generator with no seed takes one from the clock. */
public final class Chance {
  /** These two set the order of {@code Set.of} and {@code Map.of}. */
  public static final long SALT32L = new SplittableRandom(World.SEED).nextLong(1L << 32);

  public static final boolean REVERSE = (SALT32L & 1) == 0;

  private Chance() {}

  @Hook("java/security/SecureRandom.nextBytes(")
  public static Object fill(Object source, byte[] bytes) {
    if (Program.current() == null) {
      return PROCEED;
    }
    World.RANDOM.nextBytes(bytes);
    return bytes;
  }

  @Hook("java/util/concurrent/ThreadLocalRandom.nextSeed(")
  public static Object next() {
    return Program.current() == null ? PROCEED : World.RANDOM.nextLong();
  }
}
