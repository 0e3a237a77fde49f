package org.keelrow.node.api.common;

import io.grpc.StatusRuntimeException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.MissingEvents;
import org.keelrow.protocol.store.StoreClosed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A refusal, as a client hears it. */
public final class ApiError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(ApiError.class);

  private final ErrorCode code;
  private final String detail;

  private final boolean withheld;

  public ApiError(ErrorCode code, String detail) {
    this(code, detail, false);
  }

  private ApiError(ErrorCode code, String detail, boolean withheld) {
    super(detail, null, false, false);
    this.withheld = withheld;
    this.code = code;
    this.detail = detail;
  }

  public static ApiError invalid(String detail) {
    return new ApiError(ErrorCode.INVALID, detail);
  }

  /** Anything unforeseen is logged, and its details stay out of the answer. */
  public static ApiError of(Throwable failure) {
    return switch (failure) {
      case ApiError error -> error;
      case Refused refused -> new ApiError(codeOf(refused.code()), refused.detail());
      case MissingEvents lost -> new ApiError(ErrorCode.EXPIRED, String.valueOf(lost.getMessage()));
      case StoreClosed _ -> new ApiError(ErrorCode.NOT_READY, "the node is stopping");
      case Malformed malformed -> invalid(String.valueOf(malformed.getMessage()));
      case CompletionException wrapper -> of(Objects.requireNonNull(wrapper.getCause()));
      case TimeoutException _ -> new ApiError(ErrorCode.NOT_READY, "no answer came in time");
      default -> {
        LOG.error("An API call failed", failure);
        yield new ApiError(ErrorCode.INTERNAL, "the node's log has the cause");
      }
    };
  }

  /** Runs a change that a busy node may give up part of the way, and says so if it does. */
  public static <T> T changing(Supplier<T> change) {
    try {
      return change.get();
    } catch (RuntimeException failure) {
      ApiError error = of(failure);
      throw Errors.isTransient(error.code)
          ? new ApiError(error.code, error.detail + Errors.UNDECIDED)
          : error;
    }
  }

  public static ErrorCode codeOf(Refusal refusal) {
    return ErrorCode.valueOf(refusal.name());
  }

  /** For a caller that is refused, though an earlier try under its id may have been taken. */
  public ApiError withholding(String advice) {
    return new ApiError(code, detail + "; this id is in use, so " + advice, true);
  }

  public boolean isWithheld() {
    return withheld;
  }

  public ErrorCode code() {
    return code;
  }

  public String detail() {
    return detail;
  }

  /** As gRPC's own code expects a refusal to be thrown. */
  public StatusRuntimeException toFailure() {
    return toStatus().asRuntimeException();
  }

  public io.grpc.Status toStatus() {
    return Errors.toStatus(code, detail);
  }
}
