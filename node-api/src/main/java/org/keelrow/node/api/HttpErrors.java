package org.keelrow.node.api;

import com.google.common.base.Throwables;
import com.google.common.net.UrlEscapers;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.RequestTimeoutException;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.StatusRuntimeException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.common.ApiError;

/** A refusal over plain HTTP: its status, and a JSON body with the code and the detail. */
final class HttpErrors {
  private HttpErrors() {}

  static HttpResponse of(ErrorCode code, String detail) {
    HttpStatus status =
        switch (code) {
          case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
          case FORBIDDEN -> HttpStatus.FORBIDDEN;
          case NOT_FOUND -> HttpStatus.NOT_FOUND;
          case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS;
          case NOT_READY, UNREACHABLE -> HttpStatus.SERVICE_UNAVAILABLE;
          case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR;
          default -> HttpStatus.BAD_REQUEST;
        };
    return HttpResponse.ofJson(
        status, new TreeMap<>(Map.of("code", code.name(), "detail", detail)));
  }

  /** For a call that has not begun, in gRPC's form if the request is. */
  static HttpResponse of(HttpRequest request, ApiError error) {
    MediaType type = request.contentType();
    if (type == null || !type.subtype().startsWith("grpc")) {
      return of(error);
    }
    io.grpc.Status status = error.toStatus();
    return HttpResponse.of(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(type)
            .addInt("grpc-status", status.getCode().value())
            .add(
                "grpc-message",
                UrlEscapers.urlFragmentEscaper().escape(String.valueOf(status.getDescription())))
            .endOfStream(true)
            .build());
  }

  /** Null leaves it to Armeria, whose bare status for a large body would look worth a repeat. */
  static @Nullable HttpResponse ofFailure(ServiceRequestContext call, Throwable failure) {
    if (Throwables.getRootCause(failure) instanceof ContentTooLargeException) {
      return of(call.request(), Gate.tooLarge(call.path()));
    }
    if (failure instanceof RequestTimeoutException) {
      return of(
          call.request(),
          new ApiError(
              ErrorCode.UNREACHABLE,
              "the call was not sent and answered within the node's time limit"));
    }
    return failure instanceof StatusRuntimeException refused ? of(refused.getStatus()) : null;
  }

  static HttpResponse of(ApiError error) {
    return of(error.code(), error.detail());
  }

  static HttpResponse of(io.grpc.Status status) {
    Throwable failure = status.asRuntimeException();
    return of(Errors.codeOf(failure), Errors.detailOf(failure));
  }
}
