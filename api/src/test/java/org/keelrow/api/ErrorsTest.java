package org.keelrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.ErrorCode;

class ErrorsTest {
  @Test
  void aProxysOwn404IsNoRefusalOfTheNodes() {
    assertThat(unimplemented("HTTP status code 404")).isEqualTo(ErrorCode.UNREACHABLE);
    assertThat(unimplemented("Method not found: keelrow.v1.Keelrow/New"))
        .isEqualTo(ErrorCode.INVALID);
  }

  private static ErrorCode unimplemented(String words) {
    return Errors.codeOf(Status.UNIMPLEMENTED.withDescription(words).asRuntimeException());
  }
}
