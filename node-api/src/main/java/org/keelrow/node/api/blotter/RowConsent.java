package org.keelrow.node.api.blotter;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What a desk agreed to when it imported a row.
 *
 * @param ratePpm the most that a purchase's hubs may charge together; null for a sale, and for a
 *     purchase that has no price yet
 * @param confirmed whether it said that the terms are right, though they looked like a slip
 * @param token the id of the token that agreed, whose revocation ends the row. It is empty for the
 *     operator's, and before edition 6. Only a row that has one is saved in format 6.
 */
record RowConsent(@Nullable Long ratePpm, boolean confirmed, String token) implements Writable {
  static final RowConsent NONE = new RowConsent(null, false, "");

  static RowConsent read(In in, boolean hasToken) {
    long rate = in.count();
    return new RowConsent(
        rate == 0 ? null : rate - 1, in.flag(), hasToken ? in.text(TradeNote.MAX_LABEL) : "");
  }

  boolean hasToken() {
    return !token.isEmpty();
  }

  /** A row with no price pays nothing. */
  long limitPpm() {
    return ratePpm == null ? 0 : ratePpm;
  }

  @Override
  public void write(Out out) {
    out.count(ratePpm == null ? 0 : ratePpm + 1).flag(confirmed);
    if (hasToken()) {
      out.text(token);
    }
  }
}
