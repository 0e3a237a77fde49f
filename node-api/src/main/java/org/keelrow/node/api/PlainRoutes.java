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
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.books.Statement;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;

/** What is served over plain HTTP beside the schema's calls. */
final class PlainRoutes {
  private static final MediaType PROMETHEUS =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  private final Host host;
  private final Access access;
  private final Commands commands;

  PlainRoutes(Access access, Commands commands) {
    this.host = access.host();
    this.access = access;
    this.commands = commands;
  }

  void addTo(ServerBuilder server) {
    server.service("/health", (_, _) -> HttpResponse.of("up\n"));
    server.service("/ready", (_, _) -> ready());
    server.service("/metrics", (_, _) -> withToken(this::metrics));
    server.service(
        "/statement.csv", (context, _) -> withToken((call, out) -> statement(context, call, out)));
  }

  private HttpResponse ready() {
    String why = host.problems().whyNotReady();
    return why.isEmpty()
        ? HttpResponse.of("ready\n")
        : HttpErrors.of(ErrorCode.NOT_READY, "the node " + why);
  }

  private void metrics(ApiCall call, CompletableFuture<HttpResponse> out) {
    String scrape =
        call.inTurn(() -> Metrics.scrape(host, commands, access.covered(call.caller())));
    call.hold(scrape.length());
    out.complete(HttpResponse.of(HttpStatus.OK, PROMETHEUS, scrape));
  }

  private void statement(
      ServiceRequestContext context, ApiCall call, CompletableFuture<HttpResponse> out) {
    Caller caller = call.caller();
    call.holdForAStream();
    Inputs.parameters(context.queryParams(), Set.of("party", "after", "from", "to"));
    int account =
        access.party(caller, context.queryParams().get("party", ""), AccessToken.Role.READ_ONLY);
    String after = context.queryParams().get("after", "0");
    Inputs.require(after.matches("[0-9]{1,18}"), "after must be an event's number");
    context.clearRequestTimeout();
    HttpResponseWriter body = HttpResponse.streaming();
    body.write(ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.CSV_UTF_8).build());
    try {
      new Statement(host, access.names(), account)
          .write(
              StatementQuery.newBuilder()
                  .setAfter(Long.parseLong(after))
                  .setFrom(context.queryParams().get("from", ""))
                  .setTo(context.queryParams().get("to", ""))
                  .build(),
              () -> commands.summary(account).join(),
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

  private static HttpResponse withToken(BiConsumer<ApiCall, CompletableFuture<HttpResponse>> work) {
    ApiCall call = ApiCall.current();
    CompletableFuture<HttpResponse> out = new CompletableFuture<>();
    call.start(() -> work.accept(call, out), error -> out.complete(HttpErrors.of(error)));
    return HttpResponse.of(out);
  }
}
