package org.keelrow.api;

import io.grpc.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;

/** How an {@link ErrorCode} travels in a failed call: its message is {@code CODE: detail}. */
public final class Errors {
  /** Ends the detail of a call that the node gave up after it had begun a change. */
  public static final String UNDECIDED = "; it may have taken effect";

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final long MOST_DOUBLED_MS = 4000;

  private Errors() {}

  public static Status toStatus(ErrorCode code, String detail) {
    Status status =
        switch (code) {
          case INVALID -> Status.INVALID_ARGUMENT;
          case NOT_FOUND -> Status.NOT_FOUND;
          case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case NOT_READY, UNREACHABLE -> Status.UNAVAILABLE;
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case FORBIDDEN -> Status.PERMISSION_DENIED;
          case INTERNAL -> Status.INTERNAL;
          default -> Status.FAILED_PRECONDITION;
        };
    return status.withDescription(code + ": " + detail);
  }

  /** The code of a failed call. */
  public static ErrorCode codeOf(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String message = Objects.requireNonNullElse(status.getDescription(), "");
    for (ErrorCode code : ErrorCode.values()) {
      if (message.startsWith(code + ": ")) {
        return code;
      }
    }
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, RESOURCE_EXHAUSTED -> ErrorCode.INVALID;
      // gRPC gives a proxy's own 404 this status too, though the node may have taken the call.
      case UNIMPLEMENTED ->
          message.startsWith("Method not found") ? ErrorCode.INVALID : ErrorCode.UNREACHABLE;
      default -> ErrorCode.UNREACHABLE;
    };
  }

  /** In words, why a call failed. */
  public static String detailOf(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String message = status.getDescription();
    return message == null
        ? String.valueOf(Objects.requireNonNullElse(status.getCause(), status.getCode()))
        : message.replaceFirst("^" + codeOf(failure) + ": ", "");
  }

  /**
   * How long to wait before repeating a pending request. After a refusal that is the node's own
   * time, doubled for each earlier refusal in a row up to four seconds, and spread so that clients
   * fall out of step.
   */
  public static Duration pauseAfter(Result pending, int earlierRefusals) {
    long told = pending.getRetryAfterMs();
    long least = Math.max(told, Math.min(told << Math.min(earlierRefusals, 2), MOST_DOUBLED_MS));
    return least <= 0
        ? PAUSE
        : Duration.ofMillis(least + ThreadLocalRandom.current().nextLong(least / 2 + 1));
  }

  /** Whether the same request may succeed later. */
  public static boolean isTransient(ErrorCode code) {
    return code == ErrorCode.OVERLOADED
        || code == ErrorCode.NOT_READY
        || code == ErrorCode.UNREACHABLE;
  }
}
