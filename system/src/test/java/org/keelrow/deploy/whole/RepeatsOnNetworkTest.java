package org.keelrow.deploy.whole;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.api.CommandStream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.Result.Outcome;
import org.keelrow.api.v1.TokenId;

/**
 * Repeats vary in their token, wait and transport, while tokens are revoked, the payee is off and a
 * new run of the node takes over. What any try is told must be true.
 */
class RepeatsOnNetworkTest extends ApiOnNetworkTestBase {
  private static final int PAYMENTS = 36;
  private static final int MARKS = 6;
  private static final int[] WAITS_MS = {1, 1, 30, 300, 300, -1, 900_000};

  private final Random random = new Random(1);
  private final List<Request> requests = new ArrayList<>();
  private final Map<String, Set<Outcome>> heard = new ConcurrentHashMap<>();

  @Test
  void noTryIsToldFailedOfARequestThatHappens() throws Exception {
    String terms = "terms { balance { stakes { first: 900000 second: 1 } maturity: 500000 } }";
    String balance = done("alice", "open { peer: 'bob' reference: 'INV' %s }", terms).getId();
    String forward = open("REPEATED");
    Map<String, Long> amounts = new HashMap<>();
    String operator = network.home("alice").operatorToken();
    String reader = token(Role.READ_ONLY).getSecret();
    AccessToken admin = token(Role.ADMIN);

    for (int round = 0; round < 6; round++) {
      for (int n = 0; n < (PAYMENTS + MARKS) / 6; n++) {
        long amount = 100 + requests.size();
        String update = "update { contract: '%s' operation { %s: %d } }";
        Request first =
            n == 0
                ? request(
                    "alice", "age_ms: 0 " + update.formatted(forward, "mark", 1_500_000 + amount))
                : request("alice", update.formatted(n % 2 == 0 ? "INV" : balance, "pay", amount));
        amounts.put(first.getRequestId(), n == 0 ? 0 : amount);
        requests.add(first);
        send(admin.getSecret(), varied(first), random.nextInt(4) == 0);
      }
      List<String> tokens = List.of(operator, reader, admin.getSecret());
      try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int n = 0; n < 3 * requests.size(); n++) {
          String token = tokens.get(random.nextInt(tokens.size()));
          Request repeat = varied(requests.get(random.nextInt(requests.size())));
          boolean onAStream = random.nextBoolean();
          // A reader saves nothing, so its refusal cannot bind the later tries of a lost request.
          if (!token.equals(reader) || isDone(repeat)) {
            clients.execute(() -> send(token, repeat, onAStream));
          }
        }
        if (round % 2 == 1) {
          var _ = calls("alice").revokeToken(TokenId.newBuilder().setId(admin.getId()).build());
          admin = token(Role.ADMIN);
        }
      }
      switch (round) {
        case 1 -> stop("bob");
        case 3 -> restart("alice", true);
        case 4 -> start("bob");
        default -> {}
      }
    }

    long paid = 0;
    for (Request request : requests) {
      Outcome last = client("alice").execute(request, Duration.ofMinutes(1)).getOutcome();
      assertThat(last).isNotEqualTo(Outcome.PENDING);
      assertThat(heard.getOrDefault(request.getRequestId(), Set.of()))
          .as("%s", request)
          .isSubsetOf(last, Outcome.PENDING);
      paid += last == Outcome.DONE ? amounts.getOrDefault(request.getRequestId(), 0L) : 0;
    }
    var query = ObjectQuery.newBuilder().setId(balance).build();
    assertThat(calls("alice").getContract(query).getState().getBalance())
        .isNegative()
        .isEqualTo(-paid);
  }

  private boolean isDone(Request request) {
    return heard.getOrDefault(request.getRequestId(), Set.of()).contains(Outcome.DONE);
  }

  private Request varied(Request request) {
    return request.toBuilder()
        .setWaitMs(WAITS_MS[random.nextInt(WAITS_MS.length)])
        .setSeenVersion(random.nextInt(12) == 0 ? -1 : 0)
        .build();
  }

  private void send(String token, Request request, boolean onAStream) {
    var client = new KeelrowClient(address("alice"), token);
    // The longest wait would outlast the payee's absence, so that try's client hangs up.
    long patienceMs = request.getWaitMs() > 1000 ? 500 : 60_000;
    if (!onAStream) {
      try {
        note(request, client.calls().withDeadlineAfter(patienceMs, MILLISECONDS).execute(request));
      } catch (StatusRuntimeException turnedAway) {
        // That is pending.
      }
      return;
    }
    var over = new CompletableFuture<Boolean>();
    CommandStream stream =
        client.stream(
            new CommandStream.Listener() {
              @Override
              public void onResults(List<Result> batch) {
                note(request, batch.getFirst());
                over.complete(true);
              }

              @Override
              public void onEnd(@Nullable Throwable failure) {
                over.complete(true);
              }
            });
    stream.send(List.of(request));
    var _ = over.completeOnTimeout(false, patienceMs, MILLISECONDS).join();
    stream.cancel();
  }

  private void note(Request request, Result result) {
    String id = request.getRequestId();
    heard.computeIfAbsent(id, _ -> ConcurrentHashMap.newKeySet()).add(result.getOutcome());
  }

  private static AccessToken token(Role role) {
    return calls("alice")
        .createToken(AccessToken.newBuilder().setParty("alice").setRole(role).build());
  }
}
