package org.keelrow.drill.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** A call on its way. Only the driver's thread touches it. */
final class Ticket {
  final Call call;
  final Driver.Callback callback;

  /** Whether it is worth nothing once it is late, so that it need never be sent. */
  final boolean perishable;

  /** For a request that the other end's owner must approve. */
  Driver.@Nullable Approver approver;

  boolean sent;

  /** Whether an earlier try may have been taken. */
  boolean inDoubt;

  /** How often it was told that it waits for an approval. */
  int waits;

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

  /**
   * Traffic that is refused as too much is not offered again, if the refusal shows that it never
   * acted. All but marks also get that code, with no time to retry, while their contract is busy.
   */
  boolean isEndedBy(Result result) {
    return result.getCode() == ErrorCode.OVERLOADED
        ? perishable
            && !inDoubt
            && (result.getRetryAfterMs() > 0 || call.request().getUpdate().getOperation().hasMark())
        : result.getOutcome() != Result.Outcome.PENDING && !Errors.isTransient(result.getCode());
  }

  /** A repeat gives its age, which is no more than the time since it was due. */
  Request request(long now) {
    return sent
        ? call.request().toBuilder().setAgeMs(NANOSECONDS.toMillis(now - call.dueNanos())).build()
        : call.request();
  }

  /** For a call that the drill itself was too late to send. It has no code, as no node gave one. */
  Result unsent() {
    return unreachable().toBuilder()
        .clearCode()
        .setDetail("the drill did not send it in time, because earlier requests were unanswered")
        .build();
  }

  Result unreachable() {
    return Result.newBuilder()
        .setTag(call.request().getTag())
        .setOutcome(Result.Outcome.FAILED)
        .setCode(ErrorCode.UNREACHABLE)
        .setDetail("its node was away for as long as the request could wait")
        .build();
  }
}
