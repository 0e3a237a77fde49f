package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.MapMaker;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.grpc.GrpcJsonMarshaller;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Map;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ApiJson;

/**
 * Protobuf's own JSON, once {@link JsonShape} has passed it. Armeria's marshallers skip unknown
 * fields, so a settlement with "gain" misspelt would go through at another price.
 */
final class StrictJson implements GrpcJsonMarshaller {
  private static final int LONGEST_PROBLEM = 200;

  /** By the message's identity. Armeria would print it on the thread that serves all clients. */
  private static final Map<Message, byte[]> PRINTED = new MapMaker().weakKeys().makeMap();

  @Override
  public <T> void serializeMessage(Marshaller<T> marshaller, T message, OutputStream out)
      throws IOException {
    byte[] ready = PRINTED.remove(message);
    out.write(ready != null ? ready : print((Message) message));
  }

  /** Prints an answer that is about to be sent, on this thread, and returns its length. */
  static int prepare(Message answer) {
    byte[] json = print(answer);
    PRINTED.put(answer, json);
    return json.length;
  }

  private static byte[] print(Message message) {
    return (ApiJson.of(message) + "\n").getBytes(UTF_8);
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
