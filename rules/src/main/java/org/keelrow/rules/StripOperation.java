package org.keelrow.rules;

import java.time.Year;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * An update to a strip.
 *
 * @param month if absent, it acts on each month that has lots, and its bytes are a forward's
 */
public record StripOperation(ForwardOperation operation, @Nullable YearMonth month)
    implements Writable {
  public StripOperation {
    Refusal.INVALID.unless(
        month == null || !(operation instanceof ForwardOperation.Collateral),
        "collateral is set for all of a strip's months together");
  }

  public static StripOperation of(Blob operation) {
    return In.decode(
        operation.bytes(),
        in ->
            new StripOperation(
                ForwardOperation.read(in),
                in.isDone()
                    ? null
                    : YearMonth.of((int) in.upTo(Year.MAX_VALUE), 1 + (int) in.upTo(11))));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  boolean covers(YearMonth one) {
    return month == null || month.equals(one);
  }

  @Override
  public void write(Out out) {
    out.put(operation);
    if (month != null) {
      out.count(month.getYear()).count(month.getMonthValue() - 1L);
    }
  }
}
