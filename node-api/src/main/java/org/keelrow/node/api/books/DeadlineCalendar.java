package org.keelrow.node.api.books;

import java.util.Map;
import org.keelrow.api.v1.Calendar;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.ledger.Capacity;

/** A party's deadlines against the hand-offs that the ledger could take before them. */
public final class DeadlineCalendar {
  private DeadlineCalendar() {}

  public static Calendar of(Summary summary, Params params) {
    long perBlock = Capacity.handOffsPerBlock(params);
    Calendar.Builder calendar =
        Calendar.newBuilder()
            .setHeight(summary.height())
            .setSpanBlocks(params.window())
            .setHandOffsPerBlock(perBlock);
    long due = 0;
    for (Map.Entry<Long, Integer> span : summary.calendar().entrySet()) {
      due += span.getValue();
      long blocksLeft = Math.max(0, span.getKey() + params.window() - 1 - summary.height());
      calendar.addSpans(
          Calendar.Span.newBuilder()
              .setFrom(span.getKey())
              .setDue(span.getValue())
              .setDueByEnd(due)
              .setClearableByEnd(blocksLeft * perBlock));
    }
    return calendar.setClearable(shortfall(calendar.build()) == 0).build();
  }

  /** How many leases would miss their deadline if all had to be handed off, starting now. */
  public static long shortfall(Calendar calendar) {
    return calendar.getSpansList().stream()
        .mapToLong(span -> span.getDueByEnd() - span.getClearableByEnd())
        .reduce(0, Math::max);
  }
}
