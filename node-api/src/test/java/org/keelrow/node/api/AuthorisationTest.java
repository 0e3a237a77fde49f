package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.MethodDescriptor;
import com.linecorp.armeria.client.ClientFactory;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.KeelrowProto;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.api.v1.TransferFunds;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;

@Timeout(60)
class AuthorisationTest extends ScriptedApiTestBase {
  private static final String CALLS = "/keelrow.v1.Keelrow/";

  private static List<MethodDescriptor> unaryCalls() {
    return KeelrowProto.getDescriptor().getServices().getFirst().getMethods().stream()
        .filter(call -> !call.isServerStreaming())
        .toList();
  }

  @Test
  void everyCallNeedsAToken() throws Exception {
    for (String token : List.of("", "not-a-token")) {
      for (MethodDescriptor call : unaryCalls()) {
        assertThat(http(CALLS + call.getName(), token, "{}").statusCode())
            .as(call.getName())
            .isEqualTo(401);
      }
      assertThat(http("/metrics", token, null).statusCode()).isEqualTo(401);
      assertThat(http("/statement.csv?party=alice", token, null).statusCode()).isEqualTo(401);
    }
    Collector stream = new Collector();
    client("not-a-token").stream(stream).send(List.of(mark("alice").build()));
    assertThat(stream.end.get()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(host.submitted).isEmpty();
  }

  @Test
  void healthAndReadinessNeedNone() throws Exception {
    assertThat(http("/ready", "", null).statusCode()).isEqualTo(200);
    host.state = Host.State.RESTORING;
    assertThat(http("/ready", "", null).statusCode()).isEqualTo(503);
    assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
  }

  @Test
  void aFrozenLedgerFeedRaisesTheAlarm() throws Exception {
    host.lag = Duration.ofSeconds(90);
    var ready = http("/ready", "", null);
    assertThat(ready.statusCode()).isEqualTo(503);
    assertThat(ready.body()).contains("news from the ledger");
    assertThat(http("/metrics", token("", Role.MONITOR).getSecret(), null).body())
        .containsPattern("keelrow_ledger_lag_seconds\\S* 90");
  }

  @Test
  void aPartyCannotReadOrActForAnother() throws Exception {
    String secret = token("alice", Role.ADMIN).getSecret();
    KeelrowClient alice = client(secret);
    for (String other : List.of("bob", "1", "carol", "nobody")) {
      assertThat(alice.calls().execute(mark(other).build()).getCode())
          .isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(http("/statement.csv?party=" + other, secret, null).statusCode()).isEqualTo(403);
    }
    for (MethodDescriptor call : unaryCalls()) {
      if (call.getInputType().findFieldByName("party") != null
          && !call.getName().equals("Execute")) {
        assertThat(http(CALLS + call.getName(), secret, "{\"party\":\"bob\"}").statusCode())
            .as(call.getName())
            .isEqualTo(403);
      }
    }
    assertRefused(
        ErrorCode.FORBIDDEN,
        () -> alice.calls().watchEvents(EventQuery.newBuilder().setParty("bob").build()).next());
    assertRefused(
        ErrorCode.FORBIDDEN,
        () ->
            alice.calls().getStatement(StatementQuery.newBuilder().setParty("bob").build()).next());
    Collector stream = new Collector();
    try (CommandStream commands = alice.stream(stream)) {
      commands.send(List.of(mark("bob").build()));
      assertThat(stream.results.take().getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    }
    assertThat(host.submitted).isEmpty();

    assertThat(alice.calls().execute(mark("").build()).getOutcome()).isEqualTo(Result.Outcome.DONE);
    assertThat(host.submitted.remove().account()).isEqualTo(ScriptedHost.ALICE);
  }

  @Test
  void eachRoleStopsWhereItShould() throws Exception {
    KeelrowClient reader = client(token("bob", Role.READ_ONLY).getSecret());
    KeelrowClient trader = client(token("bob", Role.TRADING).getSecret());
    KeelrowClient admin = client(token("bob", Role.ADMIN).getSecret());
    String monitor = token("", Role.MONITOR).getSecret();
    Request transfer =
        Request.newBuilder()
            .setRequestId("r")
            .setTransfer(TransferFunds.newBuilder().setTo("carol").setAmount(5))
            .build();
    LeaseQuery export = LeaseQuery.newBuilder().setWithDocuments(true).build();

    assertThat(reader.calls().getSummary(PartyQuery.getDefaultInstance()).getParty().getName())
        .isEqualTo("bob");
    assertThat(reader.calls().execute(mark("").build()).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(trader.calls().execute(mark("").build()).getCode()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(trader.calls().execute(transfer).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertRefused(ErrorCode.FORBIDDEN, () -> trader.calls().listLeases(export));
    assertThat(admin.calls().execute(transfer).getCode()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(admin.calls().listLeases(export).getLeasesList()).isEmpty();
    assertRefused(
        ErrorCode.FORBIDDEN, () -> admin.calls().listTokens(TokenQuery.getDefaultInstance()));
    assertThat(http("/metrics", monitor, null).statusCode()).isEqualTo(200);
    assertThat(http(CALLS + "GetSummary", monitor, "{\"party\":\"bob\"}").statusCode())
        .isEqualTo(403);
    assertThat(client(monitor).calls().execute(mark("bob").build()).getCode())
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertRefused(ErrorCode.INVALID, () -> token("bob", Role.OPERATOR));
    assertRefused(ErrorCode.NOT_FOUND, () -> token("carol", Role.ADMIN));
  }

  @Test
  void revokingEndsOpenStreamsAndOutlastsARestart() throws Exception {
    AccessToken kept = token("alice", Role.TRADING);
    AccessToken revoked = token("alice", Role.TRADING);
    Collector stream = new Collector();
    client(revoked.getSecret()).stream(stream).send(List.of(mark("").build()));
    assertThat(stream.results.take().getOutcome()).isEqualTo(Result.Outcome.DONE);
    var watch = client(revoked.getSecret()).calls().watchEvents(EventQuery.getDefaultInstance());

    operator.calls().revokeToken(TokenId.newBuilder().setId(revoked.getId()).build());

    assertThat(stream.end.get()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertRefused(ErrorCode.UNAUTHENTICATED, watch::next);
    stop();
    start();
    assertRefused(
        ErrorCode.UNAUTHENTICATED,
        () -> client(revoked.getSecret()).calls().execute(mark("").build()));
    assertThat(client(kept.getSecret()).calls().execute(mark("").build()).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
    assertThat(operator.calls().listTokens(TokenQuery.getDefaultInstance()).getTokensList())
        .containsExactly(kept.toBuilder().clearSecret().build());
  }

  @Test
  void aCopyThatDoesNotServeListsNoTokensFromItsFile() {
    token("alice", Role.ADMIN);
    host.state = Host.State.RESTORING;
    assertRefused(
        ErrorCode.NOT_READY, () -> operator.calls().listTokens(TokenQuery.getDefaultInstance()));
  }

  @Test
  void theFileIsPrivateAndHoldsNoSecret() throws Exception {
    AccessToken token = token("alice", Role.ADMIN);
    Path file = folder.resolve("tokens");
    assertThat(Files.readString(file))
        .contains(token.getId())
        .doesNotContain(token.getSecret(), host.operatorToken());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void offLoopbackItDoesNotStartWithoutTls() {
    assertThatThrownBy(
            () -> ApiServer.start(new ScriptedHost(folder, new Address("0.0.0.0", 0), null)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("[node.tls]");
  }

  @Test
  @SuppressWarnings("deprecation")
  void itServesTlsFromPemFiles() throws Exception {
    SelfSignedCertificate own = new SelfSignedCertificate("localhost");
    Path key = folder.resolve("api.key");
    PrivateFiles.write(key, Files.readString(own.privateKey().toPath()));
    var tls = new ProcessConfig.ApiTls(own.certificate().toPath(), key);
    try (ApiServer secure = ApiServer.start(new ScriptedHost(folder, Address.loopback(0), tls));
        ClientFactory trusting =
            ClientFactory.builder().tlsCustomizer(ssl -> ssl.trustManager(own.cert())).build()) {
      URI node = URI.create("https://localhost:" + secure.port());
      KeelrowClient client = new KeelrowClient(node, host.operatorToken(), trusting);
      assertThat(client.calls().getNode(NodeQuery.getDefaultInstance()).getName())
          .isEqualTo("desk");
    } finally {
      own.delete();
    }
  }
}
