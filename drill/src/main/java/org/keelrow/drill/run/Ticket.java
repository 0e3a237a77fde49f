package org.keelrow.drill.run;

import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;

/** A call on its way. Only the driver's thread touches it. */
final class Ticket {
  final Call call;
  final Driver.Callback callback;

  /** Whether it is worth nothing once it is late, so that it need never be sent. */
  final boolean perishable;

  boolean sent;
  int repeats;
  long repeatAt;

  Ticket(Call call, Driver.Callback callback, boolean perishable) {
    this.call = call;
    this.callback = callback;
    this.perishable = perishable;
  }

  boolean hasPerished(long now) {
    return perishable && !sent && now - call.dueNanos() > Driver.PATIENCE.toNanos();
  }

  Result unsent() {
    return Result.newBuilder()
        .setTag(call.request().getTag())
        .setOutcome(Result.Outcome.FAILED)
        .setCode(ErrorCode.UNREACHABLE)
        .setDetail("its node was away for as long as the request could wait")
        .build();
  }
}
