package org.keelrow.rules;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;

/** The bounds within which no arithmetic in these rules can overflow. */
final class Limits {
  private Limits() {}

  static void checkPrice(long price, long lots) {
    Refusal.INVALID.unless(price >= 0, "a price cannot be negative");
    Refusal.INVALID.unless(price <= In.MAX_CENTS / lots, "price times lots is too large");
  }

  static void checkStakes(long one, long other) {
    Refusal.INVALID.unless(one >= 0 && other >= 0, "collateral cannot be negative");
    Refusal.INVALID.unless(
        one <= LeaseTerms.MAX_TOTAL - other, "collateral is at most ten billion dollars in all");
    Refusal.INVALID.unless(one + other > 0, "at least one end must put up collateral");
  }
}
