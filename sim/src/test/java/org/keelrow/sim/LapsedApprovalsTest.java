package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.ForwardOperation;

/** An end that resumes from a pause reads its mail before it finds that an approval has lapsed. */
class LapsedApprovalsTest {
  private static final int LIFE = 30 * WINDOW;

  private final Scene scene = new Scene(1, 40, false, 240 * WINDOW);
  private final World world = scene.world;
  private final List<Wires.Letter> held = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "settlement, true", "settlement, false",
    "unwind, true", "unwind, false",
    "top-up, true", "top-up, false"
  })
  void aStepIsSignedOnlyWhileItsApprovalStands(String kind, boolean lapses) {
    Hash contract = scene.openForward(LIFE);
    Clients.Request request =
        approveAndPause(contract, kind, ContractMessage.Propose.class, lapses);
    assertThat(scene.ended(request).isDone()).isEqualTo(!lapses);
    scene.audit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaseIsJoinedOnlyWhileItsApprovalStands(boolean lapses) {
    Hash contract = scene.openForward(LIFE);
    scene.ended(approveAndPause(contract, "top-up", LeaseMessage.Offer.class, lapses));
    assertThat(world.host(BOB).leases().size() == 1).isEqualTo(lapses);
    scene.audit();
  }

  /** Bob approves, and is paused for four blocks while a message that relies on that arrives. */
  private Clients.Request approveAndPause(
      Hash contract, String kind, Class<?> waiting, boolean lapses) {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Command command =
        switch (kind) {
          case "settlement" -> new Command.Settle(contract, 0L);
          case "unwind" ->
              new Command.Update(contract, new ForwardOperation.Unwind(5, PRICE).toBlob());
          default ->
              new Command.Update(
                  contract, new ForwardOperation.Collateral(STAKE, 2 * STAKE).toBlob());
        };
    Clients.Request request = scene.clients.ask(ALICE, command);
    world.run(WINDOW + 2);
    world.wires.gates.add(
        letter ->
            !(letter.to() == BOB && waiting.isInstance(letter.message()) && held.add(letter)));
    long ask = scene.view(BOB, contract).asks().getFirst().step().id();
    long until = lapses ? world.height() + 2 : Long.MAX_VALUE;
    scene.clients.ask(BOB, new Command.Decide(contract, ask, true, "", until));
    world.host(BOB).feedFrozenUntil = world.clock.now() + 4 * Clock.BLOCK;
    world.run(3);
    world.wires.gates.removeLast();
    world.wires.deliver(held.getFirst());
    return request;
  }
}
