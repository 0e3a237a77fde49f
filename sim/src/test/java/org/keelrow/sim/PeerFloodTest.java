package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.rules.Refusal;

/** What another account's messages can make a party keep. */
class PeerFloodTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = new Scene(1, 40, true);
  private final World world = scene.world;
  private final List<Message> replies = new ArrayList<>();

  @Test
  void aStrangersMessagesForALaterBlockAreNotKept() {
    assertThat(keptOfEarlyOffers(world.plan.outsider(), 100)).isZero();
  }

  @Test
  void aNeighboursMessagesForALaterBlockAreKeptAsFarAsItsChannelIsFunded() {
    long most = 16 + scene.channel(ALICE, HUB).holds() / 100_00;

    assertThat(keptOfEarlyOffers(ALICE, 4000)).isEqualTo(most);
  }

  @Test
  void aCounterpartyCannotFillTheDiskWithAsksThatItWithdraws() {
    Hash contract = scene.open(3 * LEASE);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    world.wires.gates.add(letter -> !replies.add(letter.message()));
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    world.run(1);
    var model = (ContractMessage.Request) replies.getFirst();
    Step step = model.ask().step();
    replies.clear();

    for (int id = 1; id <= 21_000; id++) {
      Step next = new Step(Side.FIRST, id, step.kind(), step.operation(), 0, Hash.ZERO);
      Ask ask = model.ask();
      deliver(
          ALICE,
          BOB,
          new ContractMessage.Request(
              model.terms(),
              "",
              new Ask(next, ask.route(), ask.expiry(), ask.stage(), ask.basis())));
      deliver(ALICE, BOB, new ContractMessage.Deny(contract, Side.FIRST, id, Refusal.REJECTED));
    }
    world.run(1);

    assertThat(replies)
        .filteredOn(
            m -> m instanceof ContractMessage.Deny deny && deny.code() == Refusal.NEEDS_APPROVAL)
        .hasSize(20_004);
  }

  /** Each offer that was kept is declined once its block has come, since its arm-by has passed. */
  private int keptOfEarlyOffers(int sender, int count) {
    world.run(2);
    world.wires.gates.add(letter -> !replies.add(letter.message()));
    var draft = new LeaseVersion.Active(1, 0, LEASE, List.of(new LeaseVersion.Loan(0, 0)));
    for (int nonce = 0; nonce < count; nonce++) {
      LeaseTerms terms =
          new LeaseTerms(
              Hash.ZERO, List.of(sender, HUB, BOB), List.of(0, 1), new Amounts(1, 1), 0, nonce);
      deliver(sender, HUB, new LeaseMessage.Offer(world.height() + 2, terms, draft, 0));
    }
    world.run(WINDOW);
    return replies.size();
  }

  private void deliver(int from, int to, Message message) {
    world.wires.deliver(new Wires.Letter(from, to, message));
  }
}
