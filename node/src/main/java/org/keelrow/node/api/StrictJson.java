package org.keelrow.node.api;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.grpc.GrpcJsonMarshaller;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * Protobuf's own JSON. Armeria's marshallers skip unknown fields, so a settlement with "gain"
 * misspelt would go through at another price.
 */
final class StrictJson implements GrpcJsonMarshaller {
  private static final int LONGEST_PROBLEM = 200;

  private final JsonFormat.Printer printer =
      JsonFormat.printer()
          .preservingProtoFieldNames()
          .alwaysPrintFieldsWithNoPresence()
          .omittingInsignificantWhitespace();

  @Override
  public <T> void serializeMessage(Marshaller<T> marshaller, T message, OutputStream out)
      throws IOException {
    out.write((printer.print((Message) message) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public <T> T deserializeMessage(Marshaller<T> marshaller, InputStream in) throws IOException {
    PrototypeMarshaller<T> typed = (PrototypeMarshaller<T>) marshaller;
    Message.Builder message =
        ((Message) Objects.requireNonNull(typed.getMessagePrototype())).newBuilderForType();
    try {
      JsonFormat.parser().merge(new String(in.readAllBytes(), StandardCharsets.UTF_8), message);
    } catch (InvalidProtocolBufferException e) {
      String problem = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw ApiError.invalid(problem.substring(0, Math.min(problem.length(), LONGEST_PROBLEM)))
          .toStatus()
          .asRuntimeException();
    }
    return typed.getMessageClass().cast(message.build());
  }
}
