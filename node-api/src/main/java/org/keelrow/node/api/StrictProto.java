package org.keelrow.node.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;

/**
 * Reads one call's binary requests. Protobuf would pass over a field that this node does not know,
 * such as a limit that a newer client set, and would make 4 million objects of 8 MB of empty ones.
 */
record StrictProto<T>(PrototypeMarshaller<T> usual, int mostBytes) implements Marshaller<T> {
  /** A full batch of opens has about 200,000. */
  static final int MOST_FIELDS = 300_000;

  /** The same service, with each request read this way. */
  static ServerServiceDefinition around(ServerServiceDefinition service) {
    List<? extends ServerMethodDefinition<?, ?>> methods =
        service.getMethods().stream().map(StrictProto::around).toList();
    ServiceDescriptor.Builder described =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> described.addMethod(method.getMethodDescriptor()));
    var strict = ServerServiceDefinition.builder(described.build());
    methods.forEach(strict::addMethod);
    return strict.build();
  }

  private static <Q, A> ServerMethodDefinition<Q, A> around(ServerMethodDefinition<Q, A> method) {
    MethodDescriptor<Q, A> call = method.getMethodDescriptor();
    var requests =
        new StrictProto<>(
            (PrototypeMarshaller<Q>) call.getRequestMarshaller(),
            Gate.mostBytes("/" + call.getFullMethodName()));
    return ServerMethodDefinition.create(
        call.toBuilder(requests, call.getResponseMarshaller()).build(),
        method.getServerCallHandler());
  }

  Message prototype() {
    return (Message) Objects.requireNonNull(usual.getMessagePrototype());
  }

  /** The message may have been compressed, so its size is checked again here. */
  byte[] bytesOf(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(mostBytes + 1);
    if (bytes.length > mostBytes) {
      throw ApiError.invalid("this call takes at most " + mostBytes + " bytes");
    }
    return bytes;
  }

  @Override
  public InputStream stream(T message) {
    return usual.stream(message);
  }

  @Override
  public T parse(InputStream in) {
    try {
      byte[] bytes = bytesOf(in);
      count(CodedInputStream.newInstance(bytes), prototype().getDescriptorForType(), 0);
      return usual.getMessageClass().cast(prototype().getParserForType().parseFrom(bytes));
    } catch (IOException e) {
      throw ApiError.invalid("the request is not valid protobuf").toFailure();
    } catch (ApiError refused) {
      throw refused.toFailure();
    }
  }

  /** Returns how many fields there have been. No request's type holds itself, so this ends. */
  private static int count(CodedInputStream in, Descriptor type, int before) throws IOException {
    int fields = before;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean delimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (field == null
          || (WireFormat.getTagWireType(tag) != field.getLiteType().getWireType()
              && !(delimited && field.isPackable()))) {
        throw ApiError.invalid(
            "%s has no such field %d on this node"
                .formatted(type.getName(), WireFormat.getTagFieldNumber(tag)));
      }
      Inputs.require(++fields <= MOST_FIELDS, "a message has at most 300,000 fields");
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        fields = count(in, field.getMessageType(), fields);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
    return fields;
  }
}
