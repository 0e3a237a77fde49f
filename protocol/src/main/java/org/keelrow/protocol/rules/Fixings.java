package org.keelrow.protocol.rules;

import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Index values that publishers have posted on the ledger. Dates are days since 1970. */
public interface Fixings {
  /** One revision for a date, in the block at a height. A holiday has no value. */
  record Posting(long height, OptionalLong value) {
    /** The latest of a date's that has stood unrevised for so many blocks, as of a height. */
    public static @Nullable Posting counted(List<Posting> postings, long correction, long height) {
      long until = height;
      for (Posting posting : postings.reversed()) {
        if (posting.height() + correction <= until) {
          return posting;
        }
        until = Math.min(until, posting.height());
      }
      return null;
    }
  }

  /** A revision of a curve's price or seal. */
  record Revision(long number, long value) {}

  /** An index that a publisher has posted in a unit, as it first spelt the name. */
  record Series(String index, String unit) {}

  /**
   * A date's revisions in this unit and its holidays, oldest first. Names match as {@link
   * IndexNames} says.
   */
  List<Posting> postings(int publisher, String index, String unit, int date);

  /** For a curve's prices and seals, which are revised each day: each block's last, by height. */
  NavigableMap<Long, Revision> byHeight(int publisher, String index, String unit, int date);

  /** The dates that have postings in any unit, the latest first. */
  Iterable<Integer> dates(int publisher, String index);

  /** The indexes that the publisher has posted with a unit, ordered by name. */
  List<Series> series(int publisher);

  /**
   * The latest block that this process has seen. Processes differ in it, so it may guide a party's
   * policy and never an outcome.
   */
  long height();

  /**
   * The first block of a date, by a forecast that may also guide only a policy. It is 0 where the
   * ledger's times are not known.
   */
  default long startOf(int date) {
    return 0;
  }

  /**
   * The latest value for a date that is in a block before the given height, under exactly this name
   * and in whatever unit.
   */
  OptionalLong valueBefore(int publisher, String index, int date, long height);

  /** The same for the latest date that has a value, at any height. */
  OptionalLong latest(int publisher, String index);

  /** The date of {@link #latest}. */
  OptionalInt latestDate(int publisher, String index);
}
