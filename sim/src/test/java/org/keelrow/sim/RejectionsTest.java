package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;

/** What each end is left knowing of an ask that was rejected or withdrawn. */
class RejectionsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.open(3 * LEASE);
  private final Clients.Request settle;
  private final long ask;

  RejectionsTest() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    settle = scene.clients.ask(ALICE, new Command.Settle(contract, 5L));
    world.run(1);
    ask = scene.view(ALICE, contract).asks().getFirst().step().id();
  }

  @Test
  void aReasonArrivesThoughItsFirstMessageIsLostAndItsSenderRestarts() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Deny));
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, false, "too high")));
    world.run(1);
    assertThat(scene.view(BOB, contract).asks())
        .map(Ask::stage)
        .containsExactly(Ask.Stage.REJECTED);
    scene.restart(BOB);
    world.wires.gates.clear();
    assertThat(scene.ended(settle).outcome)
        .isEqualTo(new Reply.Failed(Refusal.REJECTED, "the other end refused it: too high"));
  }

  @Test
  void eachEndsEventSaysWhatWasAsked() {
    scene.done(scene.clients.ask(ALICE, new Command.WithdrawAsk(contract, ask)));
    world.run(1);
    assertThat(rejections(ALICE))
        .containsExactly(
            "withdrawn by this end; the ask was to settle, with this end gaining $0.05");
    assertThat(rejections(BOB))
        .containsExactly(
            "the other end gave it up; the ask was to settle, with this end losing $0.05");
  }

  @Test
  void theLongestReasonLeavesAnEventThatCanBeRead() {
    Clients.Request open = scene.askForForward(3 * LEASE, Scene.STAKE);
    world.run(1);
    Event invited = events(BOB, Event.Kind.APPROVAL_NEEDED).getLast();
    Hash forward = invited.subject();
    scene.done(scene.clients.ask(BOB, new Command.Decide(forward, invited.amount(), true)));
    scene.done(open);
    var more = new ForwardOperation.Collateral(2 * Scene.STAKE, 2 * Scene.STAKE);
    scene.clients.ask(ALICE, new Command.Update(forward, more.toBlob()));
    world.run(1);
    long topUp = events(BOB, Event.Kind.APPROVAL_NEEDED).getLast().amount();
    String reason = "é".repeat(Command.Decide.MAX_REASON / 2);
    scene.done(scene.clients.ask(BOB, new Command.Decide(forward, topUp, false, reason)));
    world.run(1);
    scene.restart(ALICE);
    assertThat(rejections(ALICE))
        .singleElement()
        .asString()
        .contains(reason + "; the ask was to set the buyer's collateral");
  }

  @Test
  void anAskThatExpiresHasAnEventAtBothEnds() {
    assertThat(outcomeAtBob(contract, ask)).isInstanceOf(Reply.Pending.class);
    scene.ended(settle);
    world.run(2 * WINDOW);

    assertFailedAtBothEnds(contract, ask, Refusal.EXPIRED);
  }

  @Test
  void soHasAnApprovedTopUpThatNoHubsCarry() {
    Clients.Request open = scene.askForForward(3 * LEASE, Scene.STAKE);
    Event invited = approveTheLatest();
    Hash forward = invited.subject();
    scene.done(open);
    world.run(1);
    assertThat(outcomeAtBob(forward, invited.amount())).isInstanceOf(Reply.Done.class);
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT)));
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(forward)));
    world.run(2 * WINDOW);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(forward, 1)));
    var more = new ForwardOperation.Collateral(2 * Scene.STAKE, 2 * Scene.STAKE);
    Clients.Request topUp = scene.clients.ask(ALICE, new Command.Update(forward, more.toBlob()));
    long id = approveTheLatest().amount();
    assertThat(((Reply.Failed) Objects.requireNonNull(scene.ended(topUp).outcome)).code())
        .isEqualTo(Refusal.RATE_TOO_LOW);
    world.run(1);
    scene.restart(BOB);

    assertFailedAtBothEnds(forward, id, Refusal.RATE_TOO_LOW);
    assertThat(((Reply.Failed) outcomeAtBob(forward, id)).detail())
        .isEqualTo("the hubs ask more than the other end, which pays them, has accepted");
  }

  @Test
  void anApproverLearnsTheOutcomeThatTheAskerGets() {
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    scene.done(settle);
    world.run(1);

    assertThat(outcomeAtBob(contract, ask)).isEqualTo(settle.outcome);
    assertThat(events(BOB, Event.Kind.ASK_FAILED)).isEmpty();
  }

  @Test
  void anAcceptedAskThatAFreezeUndoesHasAnEventAtBothEnds() {
    int undone = 0;
    for (int effects = 0; effects < 12; effects++) {
      undone += new RejectionsTest().freezeOnceTheApproverDiesAfter(effects) ? 1 : 0;
    }
    assertThat(undone).isPositive();
  }

  /** Returns whether the freeze undid a settlement that the approver had accepted. */
  private boolean freezeOnceTheApproverDiesAfter(int effects) {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Accept));
    world.host(BOB).crashAfter(effects, 4 * WINDOW * Clock.BLOCK);
    scene.clients.ask(BOB, new Command.Decide(contract, ask, true));
    world.run(2);
    boolean accepted = scene.view(BOB, contract).version().settled();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(6 * WINDOW);

    boolean undone = accepted && !scene.ended(settle).isDone();
    if (undone) {
      assertFailedAtBothEnds(contract, ask, Refusal.DISPUTED);
    } else if (accepted) {
      assertThat(events(BOB, Event.Kind.ASK_FAILED)).isEmpty();
    }
    return undone;
  }

  private Event approveTheLatest() {
    world.run(1);
    Event asked = events(BOB, Event.Kind.APPROVAL_NEEDED).getLast();
    scene.done(scene.clients.ask(BOB, new Command.Decide(asked.subject(), asked.amount(), true)));
    return asked;
  }

  private Reply outcomeAtBob(Hash address, long id) {
    return Objects.requireNonNull(world.host(BOB).views().askOutcome(address, id));
  }

  private void assertFailedAtBothEnds(Hash address, long id, Refusal code) {
    for (int end : List.of(ALICE, BOB)) {
      assertThat(events(end, Event.Kind.ASK_FAILED))
          .filteredOn(event -> event.amount() == id)
          .map(Event::text)
          .singleElement()
          .asString()
          .startsWith(code + ": ")
          .contains("; the ask was to ");
    }
    assertThat(((Reply.Failed) outcomeAtBob(address, id)).code()).isEqualTo(code);
  }

  private List<String> rejections(int account) {
    return events(account, Event.Kind.ASK_REJECTED).stream().map(Event::text).toList();
  }

  private List<Event> events(int account, Event.Kind kind) {
    List<Event> all = new ArrayList<>();
    world.host(account).views().events(0, all::add);
    return all.stream().filter(event -> event.kind() == kind).toList();
  }

  @Test
  void aWithdrawnAskIsNotShownAsRejected() {
    scene.done(scene.clients.ask(ALICE, new Command.WithdrawAsk(contract, ask)));
    world.run(1);
    assertThat(scene.view(BOB, contract).asks()).isEmpty();
    assertThat(scene.ended(scene.clients.ask(BOB, new Command.Decide(contract, ask, true))).outcome)
        .isEqualTo(
            new Reply.Failed(Refusal.WRONG_STATE, "that ask has been withdrawn or rejected"));
  }

  @Test
  void anEndThatMissedAWithdrawalLearnsOfIt() {
    withdrawUnheard(contract, ask);
    scene.restart(BOB);
    world.run(3);
    assertThat(scene.view(BOB, contract).asks()).isEmpty();
  }

  @Test
  void soItDoesIfItRunsOnAndTheAskerRestarts() {
    withdrawUnheard(contract, ask);
    scene.restart(ALICE);
    world.run(2 * WINDOW);
    assertThat(scene.view(BOB, contract).asks()).isEmpty();
  }

  @Test
  void anApprovalOfAWithdrawnAskEndsAtOnce() {
    withdrawUnheard(contract, ask);
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    world.run(1);
    assertThat(scene.view(BOB, contract).asks()).isEmpty();
    assertThat(scene.view(BOB, contract).version().settled()).isFalse();
  }

  @Test
  void aWithdrawnInvitationEndsToo() {
    List<ContractMessage.Request> sent = new ArrayList<>();
    world.wires.gates.add(
        letter -> !(letter.message() instanceof ContractMessage.Request open) || sent.add(open));
    scene.askToOpen(3 * LEASE);
    world.run(1);
    sent.removeIf(request -> request.contract().equals(contract));
    Hash invitation = sent.getLast().contract();
    withdrawUnheard(invitation, sent.getLast().ask().step().id());
    scene.restart(BOB);
    world.run(3);
    assertThat(scene.view(BOB, invitation).asks()).isEmpty();
  }

  @Test
  void anAskThatStandsOutlastsTheQuestion() {
    scene.restart(BOB);
    world.run(2 * WINDOW);
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, ask, true)));
    scene.done(settle);
  }

  private void withdrawUnheard(Hash address, long id) {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Deny));
    scene.done(scene.clients.ask(ALICE, new Command.WithdrawAsk(address, id)));
    world.run(1);
    world.wires.gates.clear();
    assertThat(scene.view(BOB, address).asks()).hasSize(1);
  }
}
