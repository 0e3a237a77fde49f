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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.SeatChange;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.ledger.Admitted;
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyOfAReplicasKeyForgesNoEntryAndDoesNotLead(boolean ownerRuns) throws Exception {
    int leader = net.settle();
    int owner = (leader + 1) % 3;
    if (!ownerRuns) {
      servers.remove(owner).close();
    }
    Tx unsigned =
        Tx.sign(
            net.network.id(), 0, net.keys.get(1), 1_000_000, List.of(new Item.Transfer(0, 1, 10)));
    var theft = new Blob(new Admitted.Transaction(unsigned, Blob.EMPTY).encode());
    Edition minting =
        NamedIssuer.addTo(
            servers.getFirst().chain().rules().edition(),
            List.of(NamedIssuer.parse("party-1=1:party-1")),
            name -> servers.getFirst().chain().locked(ledger -> ledger.accountNamed(name)));
    var pass = Pass.of(TestNetwork.key(9), net.seats.get(leader).fingerprint());
    try (var thief = new Transport(Identity.read(net.config(owner).identity()), null, 1);
        var caller =
            new Caller(
                thief,
                net.seats.get(leader),
                net.network.id(),
                false,
                new Request.ShowPass(pass))) {
      assertRefused(caller, proposal(new Entry.Batch(List.of(theft), 0, null)), "has not vouched");
      assertRefused(caller, proposal(new Entry.Adopt(minting)), "has not vouched");
      for (Call call : List.of(Call.VOTE, Call.APPEND, Call.SNAPSHOT, Call.CHANGE)) {
        assertRefused(caller, call.with(new byte[0]), "has not vouched");
      }
    }
  }

  @Test
  void aFollowerLeavesAReplicaThatAloneNamesOtherHolders() throws Exception {
    List<Endpoint> own = new ArrayList<>(net.seats);
    own.set(2, new Endpoint(net.unusedAddress(), Identity.generate().fingerprint()));
    int rogue = net.settle() == 0 ? 1 : 0;
    servers.get(rogue).reseat(own);
    // Each starts at a replica of its own choice.
    for (int member = 0; member < 20; member++) {
      var known = new KnownSeats(folder.resolve("member-" + member), net.seats);
      try (var client = new LedgerClient(net.transport, known, net.network)) {
        var recorder = new Recorder();
        client.followAll(recorder);
        recorder.awaitCurrent();
        assertThat(folder.resolve("member-" + member + "/replicas")).doesNotExist();
      }
    }
  }

  private static byte[] proposal(Entry entry) {
    return Call.PROPOSE.with(new Out().u8(2).i64(1).i64(1).i64(-1).put(entry).toBytes());
  }

  private static void assertRefused(Caller caller, byte[] call, String why) {
    assertThatThrownBy(
            caller.call(new Request.FromReplica(call), in -> in.bytes(100), Duration.ofMinutes(1))
                ::get)
        .hasMessageContaining(why);
  }

  private static void assertNeedsApproval(ThrowingCallable change) {
    assertThatThrownBy(change)
        .isInstanceOfSatisfying(
            Refused.class, why -> assertThat(why.code()).isEqualTo(Refusal.NEEDS_APPROVAL));
  }
}
