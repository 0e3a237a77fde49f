package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;

/** A claim in a party's own name may be a copy that someone else sent. */
class OwnClaimsTest {
  private final List<Tx> claims = new ArrayList<>();

  @Test
  void theLedgerRefusesACopyOfAClaimAfterTheThaw() {
    sendACopyAfterTheThaw(4);
  }

  @Test
  void underEdition3TheThawWaitsUntilTheClaimHasExpired() {
    sendACopyAfterTheThaw(3);
  }

  private void sendACopyAfterTheThaw(int edition) {
    Scene scene = under(edition);
    Hash contract = thawATornOpen(scene);
    Clients.Request payment = scene.pay(BOB, contract, 5_000_00);

    assertThat(claims).isNotEmpty();
    claims.forEach(copy -> assertThat(scene.world.chain.submitNow("anyone", copy)).isNotNull());

    scene.done(payment);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anEndCanStillClaimTheFloor(int edition) {
    Scene scene = under(edition);
    Hash contract = thawATornOpen(scene);
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    assertThat(scene.world.chain.claimOn(contract)).isNotNull();
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeAndItsKeepersEachAnswerAStaleClaimInItsName(boolean byKeepers) {
    Scene scene = new Scene(1);
    World world = scene.world;
    Hash contract = scene.open(2 * LEASE);
    world.run(1);
    ContractView held = scene.view(ALICE, contract);
    int channel = scene.channel(ALICE, Scene.PATH.getFirst()).id();
    for (Host host : world.hosts) {
      host.answers = host.account == ALICE && !byKeepers;
      host.keepers.watching = host.account == ALICE && byKeepers;
    }

    world.chain.submitNow(ALICE, new Item.ClaimContract(held.terms(), null));
    world.chain.submitNow(ALICE, new Item.ClaimChannel(channel, null));
    world.run(WINDOW);

    assertThat(requireNonNull(world.chain.claimOn(contract)).shown()).isEqualTo(held.version());
    assertThat(world.chain.channel(channel).shown()).isPositive();
  }

  private static Scene under(int edition) {
    Params params =
        new Params(Plan.BLOCK_MS, 40, 2 * WINDOW, 2 * LEASE, Params.AS_MANY_AS_FIT, 1, 500);
    return new Scene(1, false, params, List.of(), Chain.BOOK.latest().numbered(edition));
  }

  /** Bob's acceptance of the open is lost until Alice has claimed with no version. */
  private Hash thawATornOpen(Scene scene) {
    World world = scene.world;
    world.chain.readers.add(
        submission -> {
          if (submission instanceof Tx tx
              && tx.items().getFirst() instanceof Item.ClaimContract
              && world.chain.thaws == 0) {
            claims.add(tx);
          }
        });
    world.wires.gates.add(
        letter -> !claims.isEmpty() || !(letter.message() instanceof ContractMessage.Accept));
    Clients.Request open = scene.askToOpen(6 * LEASE);
    assertThat(world.runUntil(4 * LEASE, () -> world.chain.thaws > 0)).isTrue();
    world.run(1);
    return scene.done(open).contract();
  }
}
