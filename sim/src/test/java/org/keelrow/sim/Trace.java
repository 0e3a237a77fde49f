package org.keelrow.sim;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A schedule's story, and a fingerprint of it that shows whether a replay was exact. */
final class Trace {
  private static final Pattern LONG_HEX = Pattern.compile("([0-9a-f]{6})[0-9a-f]{58,}");

  private final Clock clock;
  private final @Nullable Consumer<String> lines;
  private long fingerprint;

  Trace(Clock clock, @Nullable Consumer<String> lines) {
    this.clock = clock;
    this.lines = lines;
  }

  static String shorten(String text) {
    return LONG_HEX.matcher(text).replaceAll("$1");
  }

  boolean isOn() {
    return lines != null;
  }

  void log(Object who, String what, Object detail) {
    if (lines != null) {
      lines.accept(shorten("%7.3f %-9s %s %s".formatted(clock.now() / 1000.0, who, what, detail)));
    }
  }

  void mix(byte[] bytes) {
    fingerprint = (fingerprint * 1_000_003 + clock.now()) * 1_000_003 + Arrays.hashCode(bytes);
  }

  long fingerprint() {
    return fingerprint;
  }
}
