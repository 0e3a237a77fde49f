package org.keelrow.node.api.common;

import org.keelrow.protocol.crypto.Hash;

/** The ids that start with some hex digits. No digits stand for every id. */
public record IdPrefix(Hash first, Hash last) {
  private static final int DIGITS = 64;
  private static final IdPrefix ANY = of("", "");

  public static boolean fits(String digits) {
    return digits.matches("[0-9a-fA-F]{0,64}");
  }

  public static IdPrefix of(String field, String digits) {
    Inputs.require(fits(digits), field + " must be up to 64 hex digits");
    int rest = DIGITS - digits.length();
    return new IdPrefix(
        Hash.parse(digits + "0".repeat(rest)), Hash.parse(digits + "f".repeat(rest)));
  }

  /** Zero stands for no id, which starts with no digit. */
  public boolean has(Hash id) {
    if (id.isZero()) {
      return equals(ANY);
    }
    return first.compareTo(id) <= 0 && id.compareTo(last) <= 0;
  }

  /** Where a scan from the given id can skip to. */
  public Hash skip(Hash from) {
    return from.compareTo(first) < 0 ? first : from;
  }
}
