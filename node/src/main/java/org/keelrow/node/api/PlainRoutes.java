package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.Host;

/** What is served over plain HTTP beside the schema's calls. */
final class PlainRoutes {
  private static final int MAX_CALLS = 64;
  private static final MediaType PROMETHEUS =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  private final Host host;
  private final Access access;
  private final Commands commands;
  private final Gate gate;
  private final Workers workers = new Workers(MAX_CALLS);

  PlainRoutes(Access access, Commands commands, Gate gate) {
    this.host = access.host();
    this.access = access;
    this.commands = commands;
    this.gate = gate;
  }

  void addTo(ServerBuilder server) {
    server.service("/health", (_, _) -> HttpResponse.of("up\n"));
    server.service("/ready", (_, _) -> ready());
    server.service("/metrics", (context, _) -> withToken(context, this::metrics));
    server.service(
        "/statement.csv",
        (context, _) -> withToken(context, (caller, out) -> statement(context, caller, out)));
  }

  private HttpResponse ready() {
    String why = host.problems().whyNotReady();
    return why.isEmpty()
        ? HttpResponse.of("ready\n")
        : HttpErrors.of(ErrorCode.NOT_READY, "the node " + why);
  }

  private void metrics(Caller caller, CompletableFuture<HttpResponse> out) {
    String scrape = Metrics.scrape(host, commands, access.covered(caller));
    out.complete(HttpResponse.of(HttpStatus.OK, PROMETHEUS, scrape));
  }

  private void statement(
      ServiceRequestContext context, Caller caller, CompletableFuture<HttpResponse> out) {
    Inputs.parameters(context.queryParams(), Set.of("party", "after"));
    int account =
        access.reader(caller, context.queryParams().get("party", ""), AccessToken.Role.READ_ONLY);
    String after = context.queryParams().get("after", "0");
    Inputs.require(after.matches("[0-9]{1,18}"), "after must be an event's number");
    context.clearRequestTimeout();
    HttpResponseWriter body = HttpResponse.streaming();
    body.write(ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.CSV_UTF_8).build());
    try {
      new Statement(host, access.names(), account)
          .write(
              Long.parseLong(after),
              commands.summary(account).join(),
              csv -> {
                caller.requireValid();
                out.complete(body);
                if (!body.tryWrite(HttpData.ofUtf8(csv))) {
                  throw new ApiError(ErrorCode.UNREACHABLE, "the client has gone");
                }
                body.whenConsumed().exceptionally(_ -> null).join();
              });
      body.close();
    } catch (RuntimeException failure) {
      // A statement that is cut short must not look whole.
      body.abort();
      throw failure;
    }
  }

  private HttpResponse withToken(
      ServiceRequestContext context, BiConsumer<Caller, CompletableFuture<HttpResponse>> work) {
    Caller caller;
    try {
      caller = gate.admit(context);
    } catch (ApiError refused) {
      return HttpErrors.of(refused);
    }
    CompletableFuture<HttpResponse> out = new CompletableFuture<>();
    workers.run(() -> work.accept(caller, out), error -> out.complete(HttpErrors.of(error)));
    return HttpResponse.of(out);
  }
}
