package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;

/** A party is taken past its bounds on proposals, unread messages, events and a token's deals. */
class PartyBoundsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void morePaymentsThanAProposalHoldsAreSplitAndEachIsMadeOnce() {
    Hash contract = scene.open(3 * LEASE);
    List<ContractMessage.Propose> proposed = new ArrayList<>();
    long heldUntil = world.height() + 2;
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof ContractMessage.Propose propose) {
            proposed.add(propose);
          }
          return world.height() >= heldUntil;
        });
    List<Clients.Request> payments = new ArrayList<>();
    for (int i = 0; i < 2500; i++) {
      payments.add(scene.pay(ALICE, contract, 1));
    }
    payments.forEach(scene::done);
    assertThat(proposed.stream().mapToInt(each -> each.proposal().changes().size()).max())
        .hasValue(1024);
    assertThat(scene.gain(BOB, contract)).isEqualTo(-2500);

    var model = proposed.getFirst().proposal();
    var steps = Collections.nCopies(1025, model.changes().getFirst());
    Message tooLong =
        new ContractMessage.Propose(0, new Proposal<>(model.version(), steps, model.signature()));
    assertThatThrownBy(() -> In.decode(tooLong.encode(), Message::read))
        .isInstanceOf(Malformed.class);
  }

  @Test
  void messagesBeyondThoseThatMayWaitAreDroppedAndTheirSenderRepeatsThem() {
    BareParties parties = new BareParties(2, Stamps::keyOf, _ -> Stamps.SCHEME);
    Message idle = new ContractMessage.Deny(Hash.ZERO, Side.FIRST, 1, Refusal.REJECTED);
    var terms = new BalanceTerms(new Amounts(Scene.STAKE, Scene.STAKE), 1_000_000);
    Party bob = parties.get(BOB).party();
    for (int i = 0; i < 200_100; i++) {
      bob.onMessage(ALICE, idle);
    }
    parties
        .get(ALICE)
        .party()
        .onCommand(
            1,
            "open",
            new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), "", Route.via(PATH)));
    int before = parties.messages;
    while (parties.get(ALICE).party().hasWork()) {
      parties.flush(ALICE);
    }
    assertThat(parties.messages).isGreaterThan(before);
    assertThat(bob.mailWaiting()).isEqualTo(200_000);

    parties.settle();
    assertThat(bob.mailWaiting()).isZero();
    assertThat(parties.done).isZero();
    for (int block = 0; block < Params.DEFAULT.window() && parties.done == 0; block++) {
      parties.nextBlock();
      parties.settle();
    }
    assertThat(parties.done).isOne();
  }

  @Test
  void aFloodLeavesNoMoreEventsThanItPaysCents() {
    Hash balance = scene.open(3 * LEASE);
    Hash forward = scene.openForward(3 * LEASE);
    world.run(2);
    int before = eventsOf(BOB).size();

    List<Clients.Request> flood = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      flood.add(scene.pay(ALICE, balance, 1));
      if (i % 10 == 0) {
        Blob mark = new ForwardOperation.Mark(Scene.PRICE + i).toBlob();
        flood.add(scene.clients.ask(ALICE, new Command.Update(forward, mark)));
      }
    }
    flood.forEach(scene::done);
    Blob nothing = new Blob(new byte[1]);
    assertThat(scene.ended(scene.clients.ask(ALICE, new Command.Update(balance, nothing))).outcome)
        .isInstanceOf(Reply.Failed.class);
    scene.restart(BOB);
    scene.done(scene.pay(ALICE, balance, 1));
    world.run(1);

    List<Event> events = eventsOf(BOB);
    assertThat(scene.gain(BOB, balance)).isEqualTo(-5001);
    assertThat(events.getLast().number()).isEqualTo(events.size());
    assertThat(events.subList(before, events.size()))
        .hasSize(5001)
        .allMatch(event -> event.subject().equals(balance));
  }

  private List<Event> eventsOf(int party) {
    List<Event> events = new ArrayList<>();
    world.host(party).views().events(0, events::add);
    return events;
  }

  @Test
  void aTokenMakesFiftyThousandDealsInADayAlsoAcrossARestart() {
    Host host = world.host(ALICE);
    List<Reply> replies = new ArrayList<>();
    host.onReply = (_, reply) -> replies.add(reply);
    world.run(1);
    long first = world.height();
    for (int i = 0; i <= 50_000; i++) {
      host.command(i + 1, "deal" + i, dealBy("busy"));
    }
    world.runUntil(WINDOW, () -> replies.size() > 50_000);
    assertThat(replies.stream().filter(Reply.Done.class::isInstance).count()).isEqualTo(50_000);

    scene.restart(ALICE);
    assertThat(dealOnce("busy"))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> {
              assertThat(failed.code()).isEqualTo(Refusal.FORBIDDEN);
              assertThat(failed.detail()).contains("50,000 deals");
            });
    assertThat(dealOnce("other")).isInstanceOf(Reply.Done.class);

    world.run(first + Duration.ofDays(1).toMillis() / Plan.BLOCK_MS - 1 - world.height());
    assertThat(dealOnce("busy")).isInstanceOf(Reply.Failed.class);
    world.run(WINDOW);
    assertThat(dealOnce("busy")).isInstanceOf(Reply.Done.class);
  }

  private Reply dealOnce(String token) {
    List<Reply> replies = new ArrayList<>();
    world.host(ALICE).onReply = (_, reply) -> replies.add(reply);
    world.host(ALICE).command(1, token + world.height(), dealBy(token));
    world.runUntil(WINDOW, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private static Command dealBy(String token) {
    Blob row = new Blob(new byte[] {1});
    return new Command.CountOpens(
        new TokenLimit(token, In.MAX_CENTS, _ -> 1), _ -> 1, Map.of(row, row));
  }
}
