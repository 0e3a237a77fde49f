package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** What the key of one replica, or a card with no seat, cannot do. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(180)
class OneKeyTest {
  @TempDir Path folder;
  private final List<LedgerServer> servers = new ArrayList<>();
  private TestNetwork net;

  @BeforeEach
  void start() throws Exception {
    net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60));
    for (int seat = 0; seat < 3; seat++) {
      servers.add(new LedgerServer(net.config(seat)));
    }
    net.settle();
  }

  @AfterEach
  void stop() throws IOException {
    for (LedgerServer server : servers) {
      server.close();
    }
    net.close();
  }

  @Test
  void anIssuerNeedsAMajorityWhoseApprovalsCountOnce() throws Exception {
    List<NamedIssuer> named = List.of(NamedIssuer.parse("party-0=1:party-1"));
    try (var first = net.operatorOf(0);
        var second = net.operatorOf(1);
        var two = net.operatorOf(1, 2)) {
      assertNeedsApproval(() -> first.upgrade(named));
      assertNeedsApproval(() -> first.upgrade(named));
      assertNeedsApproval(() -> second.upgrade(List.of(NamedIssuer.parse("party-0=1:party-0"))));
      assertThat(servers.getFirst().chain().rules().edition().issuers()).isEmpty();

      assertThat(second.upgrade(named).edition().issuer(0).signers()).containsExactly(1);

      two.upgrade(List.of(NamedIssuer.parse("party-0=retired")));
      assertNeedsApproval(() -> first.upgrade(named));
    }
  }

  @Test
  void seatsChangeOnlyWithAMajority() throws Exception {
    Endpoint card = net.addNewcomer();
    servers.add(new LedgerServer(net.config(3)));
    var growth = SeatChange.admitting(List.of(card));
    try (var first = net.operatorOf(0);
        var second = net.operatorOf(1);
        var half = net.operatorOf(0, 1)) {
      assertNeedsApproval(() -> growth.carryOut(first, _ -> {}));
      assertThat(growth.carryOut(second, _ -> {}).seats()).hasSize(4);
      assertNeedsApproval(() -> SeatChange.removing(List.of(card), false).carryOut(half, _ -> {}));
    }
  }

  @Test
  void aCardThatWasRefusedHasNoRights() throws Exception {
    try (var trader = new Transport(Identity.generate(), null, 1)) {
      var slip =
          SeatChange.admitting(
              List.of(new Endpoint(net.unusedAddress(), trader.identity().fingerprint())));
      for (int seat = 0; seat < 3; seat++) {
        try (var operator = net.operatorOf(seat);
            var caller = new Caller(trader, net.seats.get(seat), net.network.id(), false)) {
          assertThatThrownBy(
                  () ->
                      slip.carryOut(
                          operator,
                          why -> Refusal.NOT_READY.unless(!why.contains("does not answer"), why)))
              .hasMessageContaining("does not answer as a replica");
          for (Call call : Call.values()) {
            var request = new Request.FromReplica(call.with(new byte[0]));
            assertThatThrownBy(caller.call(request, In::isDone, Duration.ofMinutes(1))::get)
                .hasMessageContaining("only replicas may send this");
          }
        }
      }
    }
  }

  private static void assertNeedsApproval(ThrowingCallable change) {
    assertThatThrownBy(change)
        .isInstanceOfSatisfying(
            Refused.class, why -> assertThat(why.code()).isEqualTo(Refusal.NEEDS_APPROVAL));
  }
}
