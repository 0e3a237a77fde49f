package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.stream.ClosedStreamException;
import io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.keelrow.node.api.common.ApiError;

class GateTest {
  @Test
  void aCancelOrARefusalIsNoFaultForTheLog() {
    assertThat(Gate.isFault(Status.CANCELLED.asRuntimeException())).isFalse();
    assertThat(Gate.isFault(ClosedStreamException.get())).isFalse();
    assertThat(Gate.isFault(ApiError.invalid("no such field").toFailure())).isFalse();
    assertThat(Gate.isFault(Status.UNKNOWN.asRuntimeException())).isTrue();
    assertThat(Gate.isFault(new IllegalStateException())).isTrue();
  }
}
