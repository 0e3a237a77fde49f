package org.keelrow.node.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import io.grpc.Status;
import io.grpc.protobuf.ProtoServiceDescriptorSupplier;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.KeelrowGrpc;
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

  @Test
  void aCallThatTakesAListOfRequestsHasRoomForAThousand() {
    var schema =
        (ProtoServiceDescriptorSupplier)
            requireNonNull(KeelrowGrpc.getServiceDescriptor().getSchemaDescriptor());
    assertThat(schema.getServiceDescriptor().getMethods())
        .filteredOn(call -> call.getInputType().getFields().stream().anyMatch(GateTest::isList))
        .isNotEmpty()
        .extracting(call -> call.getName())
        .allMatch(call -> Gate.mostBytes("/keelrow.v1.Keelrow/" + call) >= 1000 << 10);
  }

  private static boolean isList(FieldDescriptor field) {
    return field.isRepeated() && field.toProto().getTypeName().equals(".keelrow.v1.Request");
  }
}
