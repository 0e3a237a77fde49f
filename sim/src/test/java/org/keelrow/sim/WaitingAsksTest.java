package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** What becomes of withdrawals and repeats while commands wait for an end that hangs. */
class WaitingAsksTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash balance = scene.open(8 * LEASE);
  private final Map<Long, Reply> replies = new HashMap<>();
  private long tickets = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpenThatIsWithdrawnFailsForGood(boolean hasReachedItsParty) {
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), 8 * LEASE).toBlob();
    var open = new Command.Open(BOB, BalanceRules.NAME, terms, "T1", Route.via(PATH));
    world.archive.note(open.terms(ALICE, "open"));
    Hash contract = open.terms(ALICE, "open").address();
    world.host(BOB).kill();
    if (hasReachedItsParty) {
      send("open", open);
      assertThat(world.runUntil(LEASE, () -> world.host(ALICE).views().terms(contract) != null))
          .isTrue();
    }
    var waiting = List.of(new Command.WithdrawAsk.Waiting("open", open));
    var withdrawal = new Command.WithdrawAsk(contract, 0, ContractView.WITHDRAWN, waiting);
    assertThat(run("back", withdrawal)).isInstanceOf(Reply.Done.class);

    world.host(BOB).start();
    scene.restart(ALICE);
    world.run(Scene.WINDOW);
    assertThat(run("back", new Command.WithdrawAsk(contract, 0))).isInstanceOf(Reply.Done.class);
    assertThat(run("open", open))
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.REJECTED));
  }

  @Test
  void theRepeatOfWhatIsDoneWaitsInNoQueue() {
    Command paid =
        new Command.Update(balance, new BalancePayment(1).toBlob())
            .aged(0, Command.Update.AgeBy.NOT_A_MARK);
    assertThat(run("paid", paid)).isInstanceOf(Reply.Done.class);
    world.host(BOB).kill();
    for (int n = 0; n < 500; n++) {
      send("pay " + n, paid);
    }
    long repeat = send("paid", paid);
    world.run(1);
    assertThat(world.host(ALICE).views().knows("pay 499")).as("has had its turn").isFalse();
    assertThat(replies.get(repeat)).isInstanceOf(Reply.Done.class);
  }

  private Reply run(String id, Command command) {
    long ticket = send(id, command);
    assertThat(world.runUntil(LEASE, () -> replies.containsKey(ticket))).isTrue();
    return replies.getOrDefault(ticket, Reply.Pending.APPROVAL);
  }

  private long send(String id, Command command) {
    world.host(ALICE).onReply = replies::put;
    world.host(ALICE).command(++tickets, id, command);
    return tickets;
  }
}
