package org.keelrow.node.api.common;

import java.time.YearMonth;
import org.keelrow.api.v1.CutOff;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.api.v1.ErrorCode;

/** Gives clients their cut-offs, so that none counts from its own clock or from an old height. */
public final class CutOffs {
  private CutOffs() {}

  /**
   * @param fresh whether the clock's height is known to be the ledger's present one
   */
  public static CutOff of(CutOffQuery query, boolean fresh, BlockClock clock) {
    if (!fresh) {
      throw new ApiError(ErrorCode.NOT_READY, "the node is behind the ledger");
    } else if (clock.isDisputed()) {
      throw new ApiError(ErrorCode.NOT_READY, BlockClock.DISPUTED);
    }
    long height =
        switch (query.getWhenCase()) {
          case MONTH -> after(Inputs.period(query.getMonth()).first(), clock);
          case IN_MS ->
              clock.height()
                  + Math.ceilDiv(Inputs.positive("in_ms", query.getInMs()), clock.blockMs());
          case WHEN_NOT_SET -> throw ApiError.invalid("month or in_ms is required");
        };
    return CutOff.newBuilder().setHeight(height).build();
  }

  private static long after(YearMonth month, BlockClock clock) {
    long cutOff = clock.cutOffOf(month);
    Inputs.require(
        cutOff > clock.height(), month + " is over; choose a later month, or say when it matures");
    return cutOff;
  }
}
