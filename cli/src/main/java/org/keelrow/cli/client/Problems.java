package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Failure.Exit;
import org.keelrow.cli.text.Words;

/** The API's errors, for the user. */
public final class Problems {
  private Problems() {}

  public static Failure of(StatusRuntimeException failure) {
    return of(Errors.codeOf(failure), Errors.detailOf(failure));
  }

  public static Failure of(ErrorCode code, String detail) {
    String why = Words.plain(detail);
    if (code == ErrorCode.UNREACHABLE) {
      return new Failure(
          Exit.UNAVAILABLE,
          "The node cannot be reached: %s%nOn its machine, see 'keelrow status'.".formatted(why));
    }
    if (code == ErrorCode.TOO_OLD) {
      return new Failure(
          Exit.PENDING,
          "It may have been done, and asking again will not tell (%s): %s".formatted(code, why));
    }
    if (code == ErrorCode.RATE_TOO_LOW) {
      why +=
          ". The end that opens the contract can pay more, by --accept-rate on 'contract open' or 'reroute', or by 'contract accept-rate'.";
    }
    if (code == ErrorCode.UNAUTHENTICATED) {
      why +=
          ". Each node has its own tokens, and --token-file or $KEELROW_TOKEN is used if it is set.";
    }
    return Errors.isTransient(code)
        ? new Failure(Exit.UNAVAILABLE, "Try again shortly (%s): %s".formatted(code, why))
        : Failure.refused("Refused (%s): %s".formatted(code, why));
  }
}
