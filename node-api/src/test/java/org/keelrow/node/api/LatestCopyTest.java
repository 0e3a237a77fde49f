package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingSet;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;

class LatestCopyTest extends ScriptedApiTestBase {
  /** These tell of the copy itself or of the ledger, or are confirmed only by a save. */
  private static final Set<String> AT_ANY_COPY =
      Set.of(
          "GetNode",
          "SwitchOver",
          "GetLedger",
          "GetCutOff",
          "ListParties",
          "ListFixings",
          "GetCurves",
          "Execute",
          "ExecuteStream");

  static Stream<MethodDescriptor<?, ?>> calls() {
    return KeelrowGrpc.getServiceDescriptor().getMethods().stream()
        .filter(method -> !AT_ANY_COPY.contains(method.getBareMethodName()));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("calls")
  void neitherAReplacedCopyNorAStandbyAnswers(MethodDescriptor<?, ?> method) {
    host.latest = false;
    assertRefused(ErrorCode.NOT_READY, () -> callWithNothing(method));
    host.latest = true;
    host.state = Host.State.RESTORING;
    assertRefused(ErrorCode.NOT_READY, () -> callWithNothing(method));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ListFixings", "GetCurves", "GetDoubts"})
  void anOldViewOfTheLedgerGivesNoAnswer(String call) throws Exception {
    host.lag = Duration.ofMinutes(1);
    assertThat(http("/keelrow.v1.Keelrow/" + call, host.operatorToken(), "{}").body())
        .contains("NOT_READY", "news from the ledger");
  }

  @Test
  void butTheNodesOwnPartiesAreListedFromIt() throws Exception {
    host.lag = Duration.ofMinutes(1);
    assertThat(
            http("/keelrow.v1.Keelrow/ListParties", host.operatorToken(), "{\"hosted_only\":true}")
                .body())
        .contains("alice");
  }

  @Test
  void aStandbyDoesNotSayThatATokenHasExpired() throws Exception {
    var brief = AccessToken.newBuilder().setRole(AccessToken.Role.MONITOR).setLifetimeMs(1);
    String secret = operator.calls().createToken(brief.build()).getSecret();
    Thread.sleep(2);
    assertThat(http("/metrics", secret, null).statusCode()).isEqualTo(401);

    host.otherCopy = new ProcessConfig.OtherCopy(Address.loopback(1), null);
    host.state = Host.State.RESTORING;
    assertRefused(
        ErrorCode.NOT_READY, () -> client(secret).calls().getNode(NodeQuery.getDefaultInstance()));
  }

  @Test
  void aTokensUseIsAbsentWhereItIsNotKnown() {
    var trader = client(token("alice", AccessToken.Role.TRADING).getSecret()).calls();
    assertThat(trader.getNode(NodeQuery.getDefaultInstance()).getCaller().hasAtRisk()).isTrue();

    host.state = Host.State.RESTORING;

    assertThat(trader.getNode(NodeQuery.getDefaultInstance()).getCaller().hasAtRisk()).isFalse();
  }

  @Test
  void aCopyThatStopsServingAfterItLetTheCallInListsNoTokens() {
    var _ = token("alice", AccessToken.Role.TRADING);
    // The list asks which parties it hosts only after the gate.
    host.hosted =
        new ForwardingSet<>() {
          @Override
          protected Set<Integer> delegate() {
            return Set.of(ScriptedHost.ALICE, ScriptedHost.BOB);
          }

          @Override
          public boolean contains(@Nullable Object account) {
            host.state = Host.State.FENCED;
            return false;
          }
        };

    assertRefused(
        ErrorCode.NOT_READY, () -> operator.calls().listTokens(TokenQuery.getDefaultInstance()));
  }

  @Test
  void aCallOfALaterReleaseIsRefusedAsANodeRefuses() throws Exception {
    assertThat(http("/keelrow.v1.Keelrow/GetFuture", host.operatorToken(), "{}").body())
        .contains("INVALID", "no such call");
  }

  private <Q, A> void callWithNothing(MethodDescriptor<Q, A> method) {
    var _ =
        ClientCalls.blockingServerStreamingCall(
                operator.calls().getChannel(),
                method,
                operator.calls().getCallOptions(),
                method.parseRequest(InputStream.nullInputStream()))
            .hasNext();
  }
}
