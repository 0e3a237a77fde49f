package org.keelrow.cli.client;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.SocketException;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.net.Causes;

/**
 * Makes the API's single calls as plain HTTP requests, which block the caller. A gRPC client takes
 * longer to start than all the rest of a command.
 */
final class HttpChannel extends Channel {
  private static final int CONNECT_MS = 10_000;
  private static final int SILENCE_MS = 90_000;
  private static final String PROTOBUF = "application/protobuf";

  /** The content types of a node's statement and of its metrics. */
  private static final List<String> PAGES = List.of("text/csv", "text/plain; version=0.0.4");

  static {
    // The JDK would send a call again by itself if its connection closed with no answer.
    System.setProperty("sun.net.http.retryPost", "false");
  }

  private final URI node;
  private final String token;
  private final @Nullable SSLSocketFactory tls;
  private final int silenceMs;

  /** With no sockets of its own, it trusts what the JVM does. */
  HttpChannel(URI node, String token, @Nullable SSLSocketFactory tls) {
    this(node, token, tls, SILENCE_MS);
  }

  /** A {@link #get} fails once the node has sent nothing for {@code silenceMs}. */
  HttpChannel(URI node, String token, @Nullable SSLSocketFactory tls, int silenceMs) {
    this.silenceMs = silenceMs;
    this.node = node;
    this.token = token;
    this.tls = tls;
  }

  @Override
  public String authority() {
    return node.getAuthority();
  }

  @Override
  public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
    return new Call<>(method, options);
  }

  /** Reads the body of an answer. */
  interface Body {
    void read(InputStream in) throws IOException;
  }

  /** Fails as a call does. */
  void get(String path, Body body) {
    try (InputStream in = answer(connect(path), PAGES)) {
      body.read(in);
    } catch (IOException e) {
      throw unreachable(e);
    }
  }

  private <Q, A> A post(
      MethodDescriptor<Q, A> method, CallOptions options, Q query, CompletableFuture<?> cancelled) {
    try {
      HttpURLConnection http = connect("/" + method.getFullMethodName());
      long leftMs =
          Objects.requireNonNull(options.getDeadline()).timeRemaining(TimeUnit.MILLISECONDS);
      http.setReadTimeout(Math.clamp(leftMs, 1, Integer.MAX_VALUE));
      http.setRequestProperty("Content-Type", PROTOBUF);
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        method.streamRequest(query).transferTo(out);
      }
      var _ = cancelled.thenRun(http::disconnect);
      if (cancelled.isDone()) {
        throw new IOException("the call was cancelled");
      }
      try (InputStream in = answer(http, List.of(PROTOBUF))) {
        byte[] whole = in.readAllBytes();
        if (whole.length < http.getContentLengthLong()) {
          throw new IOException("its answer was cut short");
        }
        return method.parseResponse(new ByteArrayInputStream(whole));
      }
    } catch (IOException e) {
      throw unreachable(e);
    }
  }

  private HttpURLConnection connect(String path) throws IOException {
    var http = (HttpURLConnection) node.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && http instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
    }
    http.setConnectTimeout(CONNECT_MS);
    http.setReadTimeout(silenceMs);
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Authorization", "Bearer " + token);
    return http;
  }

  /** A proxy's own 200 may be empty, which is a valid message. Only the type tells them apart. */
  private InputStream answer(HttpURLConnection http, List<String> types) throws IOException {
    if (http.getResponseCode() == HttpURLConnection.HTTP_OK
        && http.getContentType() instanceof String type
        && types.stream().anyMatch(type::startsWith)) {
      return http.getInputStream();
    }
    JsonNode error = errorOf(http);
    if (!error.path("code").isTextual() || !error.path("detail").isTextual()) {
      if (http.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
        refuseIfItIsANode(http.getURL().getPath());
      }
      throw new IOException(
          "%s answered with HTTP %d, and not as a node does"
              .formatted(http.getURL().getAuthority(), http.getResponseCode()));
    }
    throw Status.UNKNOWN
        .withDescription(error.path("code").asText() + ": " + error.path("detail").asText())
        .asRuntimeException();
  }

  /** Up to 0.9.0, a node answers a call that it lacks with a bare 404, as a proxy may. */
  private void refuseIfItIsANode(String path) {
    var getNode = KeelrowGrpc.getGetNodeMethod();
    if (!path.endsWith(getNode.getFullMethodName())) {
      var soon = CallOptions.DEFAULT.withDeadlineAfter(CONNECT_MS, TimeUnit.MILLISECONDS);
      String name =
          post(getNode, soon, NodeQuery.getDefaultInstance(), new CompletableFuture<>()).getName();
      throw Errors.toStatus(
              ErrorCode.INVALID,
              "%s runs an earlier release, which has no %s. Upgrade it, or use that release's command line"
                  .formatted(name, path.substring(path.lastIndexOf('/') + 1)))
          .asRuntimeException();
    }
  }

  private static JsonNode errorOf(HttpURLConnection http) throws IOException {
    InputStream body = http.getErrorStream();
    try {
      return body == null ? MissingNode.getInstance() : new ObjectMapper().readTree(body);
    } catch (JacksonException notJson) {
      return MissingNode.getInstance();
    }
  }

  private StatusRuntimeException unreachable(IOException failure) {
    String why =
        switch (failure) {
          case ConnectException _ -> "nothing listens on " + authority();
          case NoRouteToHostException _ -> "there is no route to " + node.getHost();
          case UnknownHostException _ -> "no host is called " + node.getHost();
          case SSLHandshakeException _ ->
              "its certificate was not accepted; --ca names one to trust (%s)"
                  .formatted(failure.getMessage());
          case SSLException _ -> "%s; is it https?".formatted(failure.getMessage());
          case SocketException _ -> "it closed the connection; is it " + node.getScheme() + "?";
          default -> Causes.inWords(failure);
        };
    return Errors.toStatus(ErrorCode.UNREACHABLE, why).withCause(failure).asRuntimeException();
  }

  private final class Call<Q, A> extends ClientCall<Q, A> {
    private final MethodDescriptor<Q, A> method;
    private final CallOptions options;
    private final CompletableFuture<Void> cancelled = new CompletableFuture<>();
    private final CompletableFuture<A> answer = new CompletableFuture<>();
    private Listener<A> listener = new Listener<>() {};

    Call(MethodDescriptor<Q, A> method, CallOptions options) {
      this.method = method;
      this.options = options;
    }

    @Override
    public void start(Listener<A> listener, Metadata headers) {
      this.listener = listener;
    }

    @Override
    public void sendMessage(Q query) {
      // Nothing ends a connect or a TLS handshake, so a cancelled call leaves its thread behind.
      Executor apart = task -> Thread.ofPlatform().name("call").daemon().start(task);
      var _ = answer.completeAsync(() -> post(method, options, query, cancelled), apart);
      try {
        listener.onMessage(answer.join());
      } catch (CompletionException failed) {
        throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
      }
    }

    @Override
    public void halfClose() {
      listener.onClose(Status.OK, new Metadata());
    }

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      answer.completeExceptionally(unreachable(new IOException("the call was cancelled")));
      cancelled.complete(null);
    }
  }
}
