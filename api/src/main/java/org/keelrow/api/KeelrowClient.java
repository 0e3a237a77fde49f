package org.keelrow.api;

import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.ClientFactoryBuilder;
import com.linecorp.armeria.client.ClientRequestContext;
import com.linecorp.armeria.client.HttpClient;
import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.auth.AuthToken;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.common.util.TlsEngineType;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** One node's API under one token. Any thread may use it, and it reconnects by itself. */
public final class KeelrowClient {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(90);
  private static final Duration PING_GAP = Duration.ofSeconds(15);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);
  private static final int LONGEST_WAIT_MS = 30_000;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** Far above the 1 MiB of a stream, so that unread streams do not hold up the other calls. */
  private static final int CONNECTION_WINDOW = 1 << 30;

  /** A proxy retires a connection now and then, and goes on serving the calls that it has. */
  private static final Duration LONGEST_GOODBYE = Duration.ofDays(3650);

  private final Channel channel;

  /** Made on first use, since the command line has no need of it. */
  private static final class Shared {
    static final ClientFactory FACTORY = connections().build();
  }

  /** The node is {@code http://host:port}, or {@code https} with a certificate the JVM trusts. */
  public KeelrowClient(URI node, String token) {
    this(node, token, Shared.FACTORY);
  }

  /** With a factory from {@link #connections}, which the caller closes. */
  public KeelrowClient(URI node, String token, ClientFactory factory) {
    this(channelTo(node, token, factory));
  }

  /** For a node with a standby. Each call goes to the copy that serves. */
  public KeelrowClient(List<URI> copies, String token) {
    this(copies, token, Shared.FACTORY);
  }

  /** The same, with a factory from {@link #connections}. */
  public KeelrowClient(List<URI> copies, String token, ClientFactory factory) {
    this(
        copies.size() == 1
            ? channelTo(copies.getFirst(), token, factory)
            : new NodeCopies<>(
                copies.stream().map(copy -> channelTo(copy, token, factory)).toList()));
  }

  /** Over any gRPC channel that adds the token to its calls. */
  public KeelrowClient(Channel channel) {
    this.channel = channel;
  }

  /**
   * For setting the threads, proxy or trusted certificates. A connection that has been silent for
   * 15 seconds is pinged, so calls and streams on a dead one fail within 30.
   */
  public static ClientFactoryBuilder connections() {
    // Armeria turns pings off unless they are more frequent than the idle limit.
    return ClientFactory.builder()
        // BoringSSL, as a client, refuses certificates on P-521 and Ed25519.
        .tlsEngineType(TlsEngineType.JDK)
        .idleTimeout(IDLE_LIMIT)
        .pingInterval(PING_GAP)
        .http2GracefulShutdownTimeout(LONGEST_GOODBYE)
        .http2InitialConnectionWindowSize(CONNECTION_WINDOW);
  }

  /** Every call, blocking, for the next 90 seconds. {@link Errors} reads their failures. */
  public KeelrowGrpc.KeelrowBlockingStub calls() {
    return KeelrowGrpc.newBlockingStub(channel)
        .withDeadlineAfter(CALL_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Every call, with callbacks on an I/O thread and no time limit. */
  public KeelrowGrpc.KeelrowStub async() {
    return KeelrowGrpc.newStub(channel);
  }

  /** Opens a stream for commands in volume. */
  public CommandStream stream(CommandStream.Listener listener) {
    return new CommandStream(async(), listener);
  }

  /**
   * Runs a command, and repeats it while it is pending or the node is away. If patience runs out
   * the result is PENDING. A request with no id is given one, so to resume such a request set one
   * from {@link RequestIds}.
   *
   * @throws StatusRuntimeException if the node turns the first try away unread, as for its token.
   *     That says nothing of an earlier call under the same id.
   */
  public Result execute(Request request, Duration patience) {
    Request first =
        RequestIds.aged(
            request.getRequestId().isEmpty()
                ? request.toBuilder().setRequestId(RequestIds.next()).build()
                : request);
    Request.Builder attempt = first.toBuilder();
    long started = System.nanoTime();
    long giveUp = started + patience.toNanos();
    int refusals = 0;
    boolean mayBeTaken = false;
    for (boolean repeat = false; ; repeat = true) {
      if (first.hasAgeMs()) {
        attempt.setAgeMs(
            first.getAgeMs() + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
      }
      long leftMs = TimeUnit.NANOSECONDS.toMillis(giveUp - System.nanoTime());
      Result result =
          attempt(attempt.setWaitMs(Math.clamp(leftMs, 1, LONGEST_WAIT_MS)).build(), repeat);
      Duration pause = Errors.pauseAfter(result, refusals);
      refusals = result.getRetryAfterMs() > 0 ? refusals + 1 : 0;
      mayBeTaken |= refusals == 0;
      if (result.getOutcome() != Result.Outcome.PENDING
          || result.getCode() == ErrorCode.UNAUTHENTICATED
          || giveUp - System.nanoTime() < pause.toNanos()) {
        // That field lets a caller drop the request, so it must speak for every try.
        return mayBeTaken ? result.toBuilder().clearRetryAfterMs().build() : result;
      }
      Uninterruptibles.sleepUninterruptibly(pause);
    }
  }

  private static Channel channelTo(URI node, String token, ClientFactory factory) {
    // Armeria would fall back to HTTP/1.1, where a ping waits behind the call that it should test.
    String http2 = node.toString().replaceFirst("^https:", "h2:").replaceFirst("^http:", "h2c:");
    return GrpcClients.builder(http2)
        .factory(factory)
        .auth(AuthToken.ofOAuth2(token))
        .decorator(KeelrowClient::watched)
        .writeTimeoutMillis(0)
        .responseTimeoutMillis(0)
        .maxResponseLength(0)
        .maxResponseMessageLength(MAX_MESSAGE_BYTES)
        .build(KeelrowGrpc.KeelrowStub.class)
        .getChannel();
  }

  private static HttpResponse watched(
      HttpClient next, ClientRequestContext context, HttpRequest request) throws Exception {
    ClientFactory factory = context.options().factory();
    long gapMs = factory.options().pingIntervalMillis();
    var _ =
        context
            .log()
            .whenAvailable(RequestLogProperty.SESSION)
            .thenAccept(
                log ->
                    Optional.ofNullable(log.channel())
                        .ifPresent(
                            connection -> {
                              SilenceWatch.watch(connection, gapMs);
                              ClosingWatch.watch(connection, factory);
                            }));
    return next.execute(context, request);
  }

  /** A repeat that is turned away says nothing of the tries before it, so it is pending. */
  private Result attempt(Request request, boolean repeat) {
    try {
      return calls()
          .withDeadlineAfter(request.getWaitMs() + 5000L, TimeUnit.MILLISECONDS)
          .execute(request);
    } catch (StatusRuntimeException failure) {
      ErrorCode code = Errors.codeOf(failure);
      if (!repeat && !Errors.isTransient(code)) {
        throw failure;
      }
      return Result.newBuilder()
          .setOutcome(Result.Outcome.PENDING)
          .setCode(code)
          .setDetail(Errors.detailOf(failure))
          .build();
    }
  }
}
