package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** What counterparties, neighbours and strangers cannot do to a party that has set no limits. */
class SafeDefaultsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void aTrustedPartySettlesUnaskedOnlyAtAFairGain() {
    setTrusted(BOB, List.of(ALICE));
    Hash contract = scene.open(3 * LEASE);
    Clients.Request grab = scene.clients.ask(ALICE, new Command.Settle(contract, STAKE));
    world.run(2);
    assertThat(askOf(BOB, contract).stage()).isEqualTo(Ask.Stage.WAITING);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    assertThat(scene.ended(grab).isDone()).isFalse();
    scene.audit();
  }

  @Test
  void aWithdrawnAskIsNotSignedThoughItIsApproved() {
    Hash contract = scene.open(3 * LEASE);
    setTrusted(BOB, List.of());
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, -STAKE));
    world.run(1);
    long id = askOf(ALICE, contract).step().id();
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Deny));
    scene.done(scene.clients.ask(ALICE, new Command.WithdrawAsk(contract, id)));
    scene.done(scene.clients.ask(BOB, new Command.Decide(contract, id, true)));
    world.run(WINDOW);
    assertThat(codeOf(settle)).isEqualTo(Refusal.REJECTED);
    assertThat(scene.view(BOB, contract).version().settled()).isFalse();
    scene.audit();
  }

  @Test
  void aSignedAskCannotBeWithdrawnButItsApprovalCan() {
    Hash contract = scene.open(3 * LEASE);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request settle = scene.clients.ask(ALICE, new Command.Settle(contract, STAKE));
    world.run(1);
    Command withdraw = new Command.WithdrawAsk(contract, askOf(ALICE, contract).step().id());
    assertThat(codeOf(scene.clients.ask(ALICE, withdraw))).isEqualTo(Refusal.WRONG_STATE);
    scene.done(scene.clients.ask(BOB, withdraw));
    world.wires.gates.clear();
    assertThat(codeOf(settle)).isEqualTo(Refusal.REJECTED);
    assertThat(scene.view(ALICE, contract).version().settled()).isFalse();
    scene.audit();
  }

  @Test
  void leasesThatNeverArmLeaveAHubHalfOfAChannel() {
    world.run(1);
    int onward = scene.channel(HUB, NEXT_HUB).id();
    long before = channelOf(HUB, onward).free();
    world.wires.gates.add(
        letter -> letter.to() != BOB || letter.message() instanceof ContractMessage);
    for (int i = 0; i < 200; i++) {
      scene.askToOpen(ALICE, Route.via(PATH), new Amounts(before / 100, 0), LEASE);
    }
    world.run(2);
    assertThat(channelOf(HUB, onward).free()).isBetween(before * 49 / 100, before * 3 / 4);
  }

  @Test
  void aHubDeclinesALateOfferAtOnceAndTheOpenIsTriedAgain() {
    world.run(1);
    List<Wires.Letter> held = new ArrayList<>();
    world.wires.gates.add(
        letter -> !(letter.message() instanceof LeaseMessage.Offer && held.add(letter)));
    Clients.Request open = scene.askToOpen(LEASE);
    world.run(1);
    LeaseTerms terms = ((LeaseMessage.Offer) held.getFirst().message()).terms();
    world.run(terms.armBy() - world.height());
    world.wires.gates.clear();
    world.wires.deliver(held.getFirst());
    scene.done(open);
    assertThat(requireNonNull(world.host(ALICE).views().lease(terms.address())).reason())
        .contains("it is too busy");
    assertThat(world.host(HUB).views().lease(terms.address())).isNull();
    assertThat(scene.transactions()).isZero();
    scene.audit();
  }

  @Test
  void opensWaitAtTheirSenderWhileAHubIsLate() {
    world.run(1);
    Set<Hash> offered = new HashSet<>();
    world.wires.gates.add(
        letter -> {
          if (letter.message() instanceof LeaseMessage.Offer offer) {
            offered.add(offer.terms().contract());
          }
          return letter.to() != HUB;
        });
    List<Clients.Request> opens = new ArrayList<>(List.of(scene.askToOpen(LEASE)));
    world.run(2);
    for (int i = 0; i < 100; i++) {
      opens.add(scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(100, 100), LEASE));
    }
    world.run(1);
    assertThat(offered).hasSize(64);
    world.wires.gates.clear();
    opens.forEach(scene::done);
    scene.audit();
  }

  @Test
  void opensThatTheirSenderRefusesKeepNoPlaceAtALateHub() {
    world.run(1);
    world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Offer));
    scene.askToOpen(LEASE);
    world.run(2);
    Route noChannel = Route.via(List.of(HUB, BOB));
    List<Clients.Request> opens = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      opens.add(scene.askToOpen(ALICE, noChannel, new Amounts(100, 100), LEASE));
    }
    world.run(1);
    assertThat(opens).allMatch(open -> open.hasEnded() && !open.isDone());
  }

  @Test
  void oneSenderCannotTakeEveryPlaceForInvitations() {
    setTrusted(BOB, List.of());
    List<Refusal> answers = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Deny deny && answers.add(deny.code())));
    for (int i = 0; i < 21_000; i++) {
      invite(ALICE, i);
    }
    world.run(1);
    assertThat(answers.getLast()).isEqualTo(Refusal.OVERLOADED);
    invite(HUB, 0);
    world.run(1);
    assertThat(answers.getLast()).isEqualTo(Refusal.NEEDS_APPROVAL);
  }

  @Test
  void aStrangersInvitationsTakeOnlyAShareOfTheNodesRoom() {
    setTrusted(BOB, List.of());
    world.host(BOB).room = 4_000_000;
    for (int i = 0; i < 1000; i++) {
      invite(ALICE, i);
    }
    world.run(2L * LEASE);
    assertThat(world.host(BOB).contracts()).hasSizeBetween(100, 256);

    int held = world.host(BOB).contracts().size();
    scene.restart(BOB);
    invite(ALICE, 1000);
    world.run(1);
    assertThat(world.host(BOB).contracts()).hasSize(held);
  }

  @Test
  void manyStrangersCannotTakeMoreRoomThanThereIsNorKeepATrustedSenderOut() {
    setTrusted(BOB, List.of(ALICE));
    world.host(BOB).room = 100_000;
    for (int sender = HUB; sender < 500; sender++) {
      invite(sender, 0);
    }
    world.run(1);
    assertThat(world.host(BOB).contracts()).hasSizeBetween(1, 25);
    Hash trusted = invite(ALICE, 0);
    world.run(1);
    assertThat(world.host(BOB).views().contract(trusted)).isNotNull();
  }

  @Test
  void aSenderCannotFillTheDiskWithInvitationsThatItWithdraws() {
    setTrusted(BOB, List.of());
    List<Refusal> answers = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.from() == BOB
                && letter.message() instanceof ContractMessage.Deny deny
                && answers.add(deny.code())));

    for (int i = 0; i < 101_000; i++) {
      Hash contract = invite(ALICE, i);
      deliver(ALICE, BOB, new ContractMessage.Deny(contract, Side.FIRST, i, Refusal.REJECTED));
    }
    world.run(3);
    invite(ALICE, 101_000);
    world.run(1);
    assertThat(answers.getLast()).isEqualTo(Refusal.OVERLOADED);
    invite(HUB, 0);
    world.run(1);

    assertThat(answers.getLast()).isEqualTo(Refusal.NEEDS_APPROVAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartyOverItsQuotaTakesOnNothingNewAndKeepsWhatItHas(boolean hub) {
    Hash contract = scene.open(3 * LEASE);
    Host full = world.host(hub ? HUB : BOB);
    full.overQuota = true;

    assertThat(codeOf(scene.askToOpen(LEASE))).isEqualTo(Refusal.NO_CAPACITY);
    world.run(LEASE);
    scene.done(scene.pay(ALICE, contract, 1));
    assertThat(scene.transactions()).isZero();

    full.overQuota = false;
    scene.open(LEASE);
    scene.audit();
  }

  @Test
  void aStrangersChannelHoldsBackNothingAndDrawsNoDeposit() {
    world.run(1);
    String before = refusalOfAHugeTransfer();
    int channel = world.genesis.channels().size();
    Item open = new Item.OpenChannel(HUB, 1, 0);
    assertThat(world.chain.submitNow(world.plan.outsider(), open)).isNull();
    world.run(2);
    assertThat(refusalOfAHugeTransfer()).isEqualTo(before);

    Policy.Rebalancing marks = new Policy.Rebalancing(STAKE, 1000 * STAKE);
    Policy policy = new Policy(Policy.DEFAULT.trading(), Policy.DEFAULT.lending(), marks);
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
    world.run(WINDOW);
    assertThat(world.chain.channel(channel)).returns(0L, Status.Channel::holds);
    scene.done(scene.clients.ask(HUB, new Command.Deposit(channel, 1)));
    world.run(WINDOW);
    assertThat(world.chain.channel(channel).holds()).isGreaterThan(STAKE);
  }

  /** It says how much the hub may spend. */
  private String refusalOfAHugeTransfer() {
    Clients.Request transfer = scene.clients.ask(HUB, new Command.Transfer(BOB, 1L << 50));
    return ((Reply.Failed) requireNonNull(scene.ended(transfer).outcome)).detail();
  }

  private Hash invite(int sender, int number) {
    Blob params = new BalanceTerms(new Amounts(1, 1), LEASE + number).toBlob();
    ContractTerms terms = new ContractTerms(sender, BOB, BalanceRules.NAME, params, Hash.ZERO);
    Step open = new Step(Side.FIRST, number, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
    Ask ask = new Ask(open, Route.ANY, world.height() + WINDOW, Ask.Stage.SENT);
    deliver(sender, BOB, new ContractMessage.Request(terms, "", ask));
    return terms.address();
  }

  private void setTrusted(int account, List<Integer> trusted) {
    Policy.Trading usual = Policy.DEFAULT.trading();
    Policy.Trading trading =
        new Policy.Trading(false, trusted, usual.markBandPpm(), usual.maxRatePpm(), true);
    Policy policy = new Policy(trading, Policy.DEFAULT.lending(), Policy.DEFAULT.rebalancing());
    scene.done(scene.clients.ask(account, new Command.SetPolicy(policy)));
  }

  private Refusal codeOf(Clients.Request request) {
    return ((Reply.Failed) requireNonNull(scene.ended(request).outcome)).code();
  }

  private Ask askOf(int end, Hash contract) {
    return scene.view(end, contract).asks().getFirst();
  }

  private ChannelView channelOf(int account, int id) {
    return requireNonNull(world.host(account).views().channel(id));
  }

  private void deliver(int from, int to, Message message) {
    world.wires.deliver(new Wires.Letter(from, to, message));
  }
}
