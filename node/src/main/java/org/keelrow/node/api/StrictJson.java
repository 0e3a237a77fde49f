package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.grpc.GrpcJsonMarshaller;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * Protobuf's own JSON, once {@link JsonShape} has passed it. Armeria's marshallers skip unknown
 * fields, so a settlement with "gain" misspelt would go through at another price.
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
    out.write((printer.print((Message) message) + "\n").getBytes(UTF_8));
  }

  @Override
  public <T> T deserializeMessage(Marshaller<T> marshaller, InputStream in) throws IOException {
    StrictProto<T> typed = (StrictProto<T>) marshaller;
    Message.Builder message = typed.prototype().newBuilderForType();
    try {
      String json = UTF_8.newDecoder().decode(ByteBuffer.wrap(typed.bytesOf(in))).toString();
      // Windows tools begin a file with a byte order mark.
      json = json.replaceFirst("^\uFEFF", "");
      JsonShape.check(json, message.getDescriptorForType());
      JsonFormat.parser().merge(json, message);
    } catch (CharacterCodingException e) {
      throw ApiError.invalid("the request is not in UTF-8").toFailure();
    } catch (IOException | ApiError e) {
      String problem = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw ApiError.invalid(problem.substring(0, Math.min(problem.length(), LONGEST_PROBLEM)))
          .toFailure();
    }
    return typed.usual().getMessageClass().cast(message.build());
  }
}
