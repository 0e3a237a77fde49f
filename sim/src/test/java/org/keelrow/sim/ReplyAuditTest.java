package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Proposal;

/** An end withdraws its approval of an ask that looks like a step which it has signed. */
class ReplyAuditTest {
  private static final long ASKED = 7;
  private static final long ANOTHER = 8;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.open(3 * LEASE);
  private final ContractVersion held = scene.view(BOB, contract).version();

  @Test
  void theWithdrawalIsTrueIfTheMoveAlsoCameUnderAnotherId() {
    world.archive.note(proposal(ASKED));
    world.archive.note(proposal(ANOTHER));
    assertThatCode(signAndWithdraw()::run).doesNotThrowAnyException();
  }

  @Test
  void itIsFalseIfTheAuditSawTheMoveOnlyAsThatAsk() {
    world.archive.note(proposal(ASKED));
    assertThatThrownBy(signAndWithdraw()::run).hasMessageContaining("a step was signed after");
  }

  @Test
  void aRepeatOfTheAskAfterTheWithdrawalExcusesNothing() {
    world.archive.note(proposal(ASKED));
    ReplyAudit audit = signAndWithdraw();
    Ask ask = new Ask(move(ASKED), Route.ANY, world.height() + 9, Ask.Stage.SENT);
    deliver(new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask));
    assertThatThrownBy(audit::run).hasMessageContaining("a step was signed after");
  }

  @Test
  void theWithdrawalIsTrueIfOnlyTheOtherEndsStepWithThatIdWasSigned() {
    long opening = requireNonNull(world.archive.steps.get(held)).getFirst().getFirst().id();
    Step borrowed = new Step(Side.SECOND, opening, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
    world.host(BOB).kill();
    world.wires.gates.add(_ -> false);
    Ask ask = new Ask(borrowed, Route.ANY, world.height() + 9, Ask.Stage.SENT);
    world.wires.deliver(
        new Wires.Letter(
            BOB, ALICE, new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask)));
    scene.done(scene.clients.withdraw(ALICE, contract, borrowed));
    assertThatCode(new ReplyAudit(world, scene.clients, ALICE)::run).doesNotThrowAnyException();
  }

  @Test
  void theWithdrawalIsTrueIfTheAskCameAgainAfterItWasCarriedOut() {
    Step opening = move(requireNonNull(world.archive.steps.get(held)).getFirst().getFirst().id());
    // An end remembers only its last few steps.
    for (int i = 0; i < 20; i++) {
      scene.done(scene.pay(BOB, contract, 1));
    }
    world.host(ALICE).kill();
    Ask ask = new Ask(opening, Route.ANY, world.height() + 9, Ask.Stage.SENT);
    deliver(new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask));
    scene.done(scene.clients.withdraw(BOB, contract, opening));
    assertThatCode(new ReplyAudit(world, scene.clients, BOB)::run).doesNotThrowAnyException();
  }

  private ReplyAudit signAndWithdraw() {
    world.host(ALICE).kill();
    Ask ask = new Ask(move(ASKED), Route.ANY, world.height() + 9, Ask.Stage.SENT);
    deliver(new ContractMessage.Request(scene.view(BOB, contract).terms(), "", ask));
    deliver(proposal(ANOTHER));
    scene.done(scene.clients.withdraw(BOB, contract, move(ASKED)));
    return new ReplyAudit(world, scene.clients, BOB);
  }

  private Message proposal(long id) {
    ContractVersion next =
        new ContractVersion(
            contract, held.number() + 2, held.number(), held.lease(), false, 0, held.state());
    Signature signature = Stamps.keyOf(ALICE).sign(next.digest(world.network.id()));
    List<Step> steps = List.of(move(id).onto(held.lease()));
    return new ContractMessage.Propose(0, new Proposal<>(next, steps, signature));
  }

  private static Step move(long id) {
    return new Step(Side.FIRST, id, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
  }

  private void deliver(Message message) {
    world.wires.deliver(new Wires.Letter(ALICE, BOB, message));
    world.run(1);
  }
}
