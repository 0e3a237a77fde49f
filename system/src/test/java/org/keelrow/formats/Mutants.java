package org.keelrow.formats;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.Out;

/** Damages good input a little, so that a decoder gets deep into it before it notices. */
final class Mutants {
  private static final List<String> SCRAPS =
      List.of(
          "",
          "0",
          "-1",
          "99999999999999999999",
          "1e999",
          "nan",
          ".",
          ",",
          ";",
          ":",
          "@",
          "%",
          "$",
          "/",
          "-",
          "\"",
          "'",
          "[",
          "]",
          "[]",
          "{}",
          "=",
          " ",
          "\t",
          "\n",
          "\r",
          "\0",
          "true",
          "\u0663",
          "\ufeff");

  private Mutants() {}

  /** Replaces a short run of bytes with noise, a boundary number or nothing, or cuts the end. */
  static byte[] of(byte[] bytes, SplittableRandom random) {
    int from = random.nextInt(bytes.length + 1);
    int to = Math.min(bytes.length, from + random.nextInt(4));
    Out out = new Out().raw(Arrays.copyOf(bytes, from));
    switch (random.nextInt(6)) {
      case 0 -> to = bytes.length;
      case 1 -> out.count((1L << random.nextInt(63)) - random.nextInt(2));
      case 2 -> out.signed(random.nextBoolean() ? Long.MIN_VALUE : random.nextLong());
      case 3 -> out.u8(random.nextInt(16));
      default -> IntStream.range(from, to).forEach(_ -> out.u8(random.nextInt()));
    }
    return out.raw(Arrays.copyOfRange(bytes, to, bytes.length)).toBytes();
  }

  /** Replaces one or two words with punctuation, odd numbers or other words of it. */
  static String of(String text, SplittableRandom random) {
    String[] words = text.splitWithDelimiters("[^\\w]", -1);
    for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
      int at = random.nextInt(words.length);
      String other =
          random.nextInt(4) == 0
              ? words[random.nextInt(words.length)]
              : SCRAPS.get(random.nextInt(SCRAPS.size()));
      int kept = random.nextBoolean() ? 0 : random.nextInt(words[at].length() + 1);
      words[at] = words[at].substring(0, kept) + other;
    }
    return String.join("", words);
  }
}
