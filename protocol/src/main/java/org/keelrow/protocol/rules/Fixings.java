package org.keelrow.protocol.rules;

import java.util.OptionalLong;

/** Index values that publishers have posted on the ledger. Dates are days since 1970. */
public interface Fixings {
  /** The latest revision for a date that is in a block before the given height. */
  OptionalLong valueBefore(int publisher, String index, int date, long height);

  /** The latest revision for the latest date that has one. */
  OptionalLong latest(int publisher, String index);
}
