package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.CommandStream;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** A real server on a real port, in front of a {@link ScriptedHost}. */
public abstract class ScriptedApiTestBase {
  public static final String CONTRACT = "ab".repeat(32);

  @TempDir public Path folder;
  public ScriptedHost host;
  ApiServer server;
  public KeelrowClient operator;

  /** It outlasts a restart, as what the keepers hold does. */
  private final HeapTrail trail = new HeapTrail();

  @BeforeEach
  public void start() {
    host = new ScriptedHost(folder);
    host.trail = trail;
    server = ApiServer.start(host, limits());
    operator = client(host.operatorToken());
  }

  @AfterEach
  public void stop() {
    server.close();
  }

  ApiLimits limits() {
    return ApiLimits.DEFAULT;
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.port());
  }

  public KeelrowClient client(String token) {
    return new KeelrowClient(address(), token);
  }

  public AccessToken token(String party, AccessToken.Role role) {
    return operator
        .calls()
        .createToken(AccessToken.newBuilder().setParty(party).setRole(role).build());
  }

  /** A GET if there is no body, or else a POST of JSON. */
  public HttpResponse<String> http(String path, String token, @Nullable String json)
      throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(address().resolve(path));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (json != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(json));
    }
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  public static Request.Builder mark(String party) {
    Request.Builder request = Request.newBuilder().setParty(party).setRequestId("r").setAgeMs(0);
    request.getUpdateBuilder().setContract(CONTRACT).getOperationBuilder().setMark(100);
    return request;
  }

  public static Request.Builder open() {
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId("r");
    request
        .getOpenBuilder()
        .setPeer("carol")
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(End.FIRST)
        .setIndex("CAPE")
        .setPublisher("bob")
        .setMonth("2027-03")
        .setCutOff(1000)
        .setLots(10)
        .setPrice(200_000)
        .setBuyerCollateral(600_000)
        .setSellerCollateral(600_000);
    return request;
  }

  public static void assertRefused(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(StatusRuntimeException.class)
        .extracting(Errors::codeOf)
        .isEqualTo(code);
  }

  /** Gathers what a stream returns. */
  public static final class Collector implements CommandStream.Listener {
    public final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    public final CompletableFuture<ErrorCode> end = new CompletableFuture<>();

    @Override
    public void onResults(List<Result> batch) {
      results.addAll(batch);
    }

    @Override
    public void onEnd(@Nullable Throwable failure) {
      end.complete(failure == null ? ErrorCode.NO_ERROR : Errors.codeOf(failure));
    }
  }
}
