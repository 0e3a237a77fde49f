package org.keelrow.node.api;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.RateLimiter;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.common.util.TimeoutMode;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.RoutingStatus;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.net.Version;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.node.api.common.ApiError;
import org.reactivestreams.Publisher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks every request's token, size and share before any of its body is read. */
final class Gate implements DecoratingHttpServiceFunction {
  static final int LARGEST_MESSAGE = 8 << 20;

  private static final int LARGEST_COMMAND = 1 << 20;
  private static final int LARGEST_QUERY = 16 << 10;
  private static final int FRAME_HEADER = 5;
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);
  private static final double WARNINGS_A_SECOND = 0.1;
  private static final String CALLS = "/keelrow.v1.Keelrow/";
  private static final Set<String> KNOWN =
      KeelrowGrpc.getServiceDescriptor().getMethods().stream()
          .map(method -> "/" + method.getFullMethodName())
          .collect(toUnmodifiableSet());
  private static final List<String> PUBLIC = List.of("/", "/health", "/ready", "/docs", "/console");
  private static final AttributeKey<AtomicLong> BODY = AttributeKey.valueOf(Gate.class, "body");

  /**
   * Only the latest copy of a node answers, but for these. They tell of this copy or of the ledger,
   * or are confirmed only by a save, which a replaced copy cannot make.
   */
  private static final Set<String> AT_ANY_COPY =
      Set.of(
          "/metrics",
          CALLS + "GetNode",
          CALLS + "SwitchOver",
          CALLS + "GetLedger",
          CALLS + "GetCutOff",
          CALLS + "ListParties",
          CALLS + "ListFixings",
          CALLS + "GetCurves",
          CALLS + "RevokeToken");

  /** These tell what the ledger holds now, which an old view cannot. */
  private static final Set<String> FROM_A_FRESH_VIEW =
      Set.of(CALLS + "ListFixings", CALLS + "GetCurves", CALLS + "GetDoubts", CALLS + "GetQuote");

  private final RateLimiter warnings = RateLimiter.create(WARNINGS_A_SECOND);
  private final Access access;
  private final Tokens tokens;
  private final Connections connections;
  private final long heapBytes;
  private final Share issued;
  private final Map<Caller, Share> shares = new MapMaker().weakKeys().makeMap();

  Gate(Access access, Tokens tokens, Connections connections, ApiLimits limits) {
    this.access = access;
    this.tokens = tokens;
    this.connections = connections;
    this.heapBytes = limits.heapBytes();
    this.issued = Share.ofHeap(heapBytes);
  }

  /**
   * Refusals need the headers for another origin too, so those are added outside the check. That
   * layer answers preflights itself, which are therefore counted outside it.
   */
  Function<HttpService, HttpService> around(ConsoleOrigins origins) {
    return api ->
        origins
            .admitting(api.decorate(this))
            .decorate(
                (next, context, request) -> {
                  if (context.routingContext().status() == RoutingStatus.CORS_PREFLIGHT) {
                    passOver(context, request);
                  }
                  return next.serve(context, request);
                });
  }

  /** The largest message that the call at this path takes. */
  static int mostBytes(String path) {
    return switch (path) {
      case CALLS + "ExecuteStream", CALLS + "ImportBlotter" -> LARGEST_MESSAGE;
      case CALLS + "Execute", CALLS + "GetDoubts" -> LARGEST_COMMAND;
      default -> LARGEST_QUERY;
    };
  }

  static ApiError tooLarge(String path) {
    return ApiError.invalid("this call takes at most " + mostBytes(path) + " bytes");
  }

  /** How many bytes of the current call's body its share is paying for. */
  static AtomicLong bodyHeld() {
    return Objects.requireNonNull(ServiceRequestContext.current().attr(BODY));
  }

  /** Armeria gathers a whole body before anything runs, unless the service says that it streams. */
  static HttpService beforeTheBody(HttpService service) {
    return new SimpleDecoratingHttpService(service) {
      @Override
      public ExchangeType exchangeType(RoutingContext routing) {
        return service.exchangeType(routing).isResponseStreaming()
            ? ExchangeType.BIDI_STREAMING
            : ExchangeType.REQUEST_STREAMING;
      }

      @Override
      public HttpResponse serve(ServiceRequestContext context, HttpRequest request)
          throws Exception {
        return service.serve(context, request);
      }
    };
  }

  @Override
  public HttpResponse serve(HttpService service, ServiceRequestContext context, HttpRequest request)
      throws Exception {
    String path = context.path();
    if (PUBLIC.contains(path) || path.startsWith("/docs/") || path.startsWith("/console/")) {
      passOver(context, request);
      return service.serve(context, request);
    }
    HttpRequest counted;
    try {
      counted = admit(context, request);
    } catch (ApiError refused) {
      passOver(context, request);
      return HttpErrors.of(request, refused);
    }
    if (!path.startsWith(CALLS)) {
      var _ = request.subscribe();
      return service.serve(context, request);
    }
    logOnlyFaults(context);
    context.updateRequest(counted);
    return service.serve(context, counted);
  }

  /**
   * Armeria would warn of every call that ends with an exception, as a cancel or a refusal does.
   */
  private void logOnlyFaults(ServiceRequestContext context) {
    context.setShouldReportUnloggedExceptions(false);
    var _ =
        context
            .log()
            .whenComplete()
            .thenAccept(
                log -> {
                  Throwable cause = log.responseCause();
                  if (cause != null && isFault(cause) && warnings.tryAcquire()) {
                    LOG.warn("A call to {} failed", context.path(), cause);
                  }
                });
  }

  static boolean isFault(Throwable cause) {
    return cause instanceof StatusRuntimeException end
        ? Set.of(Status.Code.UNKNOWN, Status.Code.INTERNAL).contains(end.getStatus().getCode())
        : !Exceptions.isExpected(cause) && !Exceptions.isStreamCancelling(cause);
  }

  private HttpRequest admit(ServiceRequestContext context, HttpRequest request) {
    Caller caller = tokens.authenticate(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    connections.onToken(context, caller);
    if (context.path().startsWith(CALLS) && !KNOWN.contains(context.path())) {
      throw ApiError.invalid(
          "this node runs " + Version.CURRENT + ", which has no such call. A later release may");
    }
    int most = mostBytes(context.path());
    if (request.headers().contentLength() > most + FRAME_HEADER) {
      throw tooLarge(context.path());
    }
    context.setMaxRequestLength(most + FRAME_HEADER);
    Share share = shares.computeIfAbsent(caller, this::shareFor);
    ApiCall call = new ApiCall(caller, share, context, () -> requireAbleToAnswer(context.path()));
    AtomicLong body = new AtomicLong();
    context.setAttr(BODY, body);
    boolean upload = context.path().equals(CALLS + "ImportBlotter");
    long limitMs = context.requestTimeoutMillis();
    HttpRequest counted =
        request.peekData(
            data -> {
              if (share.calls.isUsedUp()) {
                throw Share.usedUp().toFailure();
              }
              if (upload) {
                // A large file on a slow link may take as long as it keeps coming.
                context.setRequestTimeoutMillis(TimeoutMode.SET_FROM_NOW, limitMs);
              }
              body.addAndGet(data.length() + Pieces.BYTES);
              call.hold(data.length() + Pieces.BYTES);
            });
    // Armeria would gather a single call's body first and peek afterwards, unless this hides it.
    Publisher<HttpObject> asItComes = reader -> counted.subscribe(reader, context.eventLoop());
    return HttpRequest.of(request.headers(), asItComes);
  }

  private void requireAbleToAnswer(String path) {
    if (FROM_A_FRESH_VIEW.contains(path)) {
      access.requireFresh();
    }
    if (!AT_ANY_COPY.contains(path)) {
      access.requireLatest();
    }
  }

  private Share shareFor(Caller caller) {
    return caller.token().getRole() == Role.OPERATOR
        ? Share.ofHeap(heapBytes)
        : issued.part(heapBytes);
  }

  /** Drops the body as it comes. */
  private void passOver(ServiceRequestContext context, HttpRequest request) {
    connections.onUnpaid(context);
    var _ = request.subscribe();
  }
}
