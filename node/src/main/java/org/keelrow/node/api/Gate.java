package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.util.AttributeKey;
import java.util.Objects;

/** Turns away every call that has no valid token, before its message is parsed. */
record Gate(Tokens tokens) implements ServerInterceptor {
  private static final AttributeKey<Caller> CALLER = AttributeKey.valueOf(Gate.class, "caller");

  /** Who made the call that this thread is starting. */
  static Caller caller() {
    return Objects.requireNonNull(ServiceRequestContext.current().attr(CALLER));
  }

  /** The largest message that the call at this path takes. */
  static int mostBytes(String path) {
    return 8 << 20;
  }

  Caller admit(ServiceRequestContext context) {
    return tokens.authenticate(context.request().headers().get(HttpHeaderNames.AUTHORIZATION));
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    ServiceRequestContext context = ServiceRequestContext.current();
    try {
      context.setAttr(CALLER, admit(context));
    } catch (ApiError refused) {
      call.close(refused.toStatus(), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }
}
