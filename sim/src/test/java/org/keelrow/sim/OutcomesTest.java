package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardState;

/** Every request gets an outcome that is true and final, and a repeat never acts twice. */
class OutcomesTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @ParameterizedTest
  @ValueSource(longs = {2169529, 2615319, 10146239, 10181289})
  void anOpenEndsThoughItsContractFreezesBelowTheVersionThatCompletedIt(long seed) {
    assertThatCode(new Schedule(Plan.of(seed), null).withoutPortfolios()::run)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPaymentThatLostACrossingIsDoneIfItsVersionStandsAfterAll(boolean restart) {
    Hash contract = scene.open(3 * LEASE);
    List<ContractVersion> proposed = silenceAlice();
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(1);
    ContractVersion hers = proposed.getFirst();
    world.host(ALICE).answers = false;
    world.host(ALICE).keepers.watching = false;
    ContractVersion held = scene.view(ALICE, contract).version();
    ContractVersion his =
        new ContractVersion(
            contract, hers.number() + 1, held.number(), held.lease(), false, 0, held.state());
    // He lets her see his version only with the block in which he claims hers.
    world.host(ALICE).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
    toAlice(
        new ContractMessage.Propose(
            0,
            new Proposal<>(
                his, List.of(), Stamps.keyOf(BOB).sign(his.digest(world.network.id())))));
    world.host(BOB).retire();
    world.host(BOB).keepers.watching = false;
    claim(hers);
    world.run(3);
    assertThat(scene.view(ALICE, contract).version()).isEqualTo(his);
    if (restart) {
      scene.restart(ALICE);
    }
    assertThat(scene.done(payment).outcome).isEqualTo(new Reply.Done(contract, 3, hers));
    assertThat(scene.gain(ALICE, contract)).isEqualTo(-100);
    assertThat(StepEventAudit.told(world.host(ALICE), contract))
        .containsExactly(Event.Kind.CONTRACT_OPENED, Event.Kind.CONTRACT_UPDATED);
  }

  @ParameterizedTest(name = "it stands: {0}, with a restart: {1}")
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void aRefusedOpenIsToldAsFailedOnlyIfItDoesNotStandAfterAll(boolean stands, boolean restart) {
    List<ContractVersion> proposed = new ArrayList<>();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof ContractMessage.Propose m
                && proposed.add(m.proposal().version())));
    Clients.Request open = scene.askToOpen(3 * LEASE);
    Hash contract = open.contract();
    world.run(1);
    ContractVersion hers = proposed.getFirst();
    world.host(BOB).retire();
    world.host(BOB).keepers.watching = false;
    world.host(ALICE).answers = false;
    world.host(ALICE).keepers.watching = false;
    toAlice(
        new ContractMessage.Refuse(
            contract, hers.number(), List.of(new Objection(0, Refusal.REJECTED))));
    world.run(1);
    ContractVersion empty = proposed.getLast();
    world.host(ALICE).savesStalledUntil = world.clock.now() + 2 * Clock.BLOCK;
    toAlice(
        new ContractMessage.Accept(
            empty, Stamps.keyOf(BOB).sign(empty.digest(world.network.id()))));
    if (stands) {
      claim(hers);
    } else {
      Item claim = new Item.ClaimContract(scene.view(ALICE, contract).terms(), null);
      assertThat(world.chain.submitNow(BOB, claim)).isNull();
    }
    world.run(3);
    assertThat(scene.view(ALICE, contract).version()).isEqualTo(empty);
    if (restart) {
      scene.restart(ALICE);
    }
    world.run(WINDOW);

    assertThat(scene.ended(open).isDone()).isEqualTo(stands);
    assertThat(StepEventAudit.told(world.host(ALICE), contract))
        .containsExactly(stands ? Event.Kind.CONTRACT_OPENED : Event.Kind.CONTRACT_FAILED);
  }

  @Test
  void aSignedPaymentDoesNotFailBecauseTheLeaseIsVoided() {
    Hash contract = scene.open(3 * LEASE);
    LeaseTerms lease = world.host(ALICE).leases().getFirst().terms();
    List<ContractVersion> proposed = silenceAlice();
    Clients.Request payment = scene.pay(ALICE, contract, 100);
    world.run(WINDOW + 1);
    // Nobody answers, which breaks an assumption of the promises, so their check must go.
    world.chain.watchers.removeFirst();
    for (Host host : world.hosts) {
      host.answers = false;
      host.keepers.watching = false;
    }
    assertThat(world.chain.submitNow(HUB, new Item.ClaimLease(lease, null))).isNull();
    assertThat(world.runUntil(LEASE, () -> scene.view(ALICE, contract).leases().isEmpty()))
        .isTrue();
    world.run(1);
    assertThat(payment.outcome).isNull();
    claim(proposed.getFirst());
    scene.done(payment);
  }

  @Test
  void anOldMarkIsNotAppliedAgain() {
    Hash contract = scene.openForward(10 * LEASE);
    List<Clients.Request> marks = new ArrayList<>();
    for (int i = 1; i <= 20; i++) {
      marks.add(scene.done(scene.clients.ask(ALICE, mark(contract, PRICE + i))));
    }
    scene.restart(ALICE);
    for (Clients.Request mark : marks) {
      long number = ((Reply.Done) requireNonNull(mark.outcome)).number();
      assertThat(repeat(mark))
          .isInstanceOfSatisfying(
              Reply.Done.class, done -> assertThat(done.number()).isEqualTo(number));
    }
    assertThat(markOf(contract)).isEqualTo(PRICE + 20);
    assertThat(send(ALICE, marks.getLast().id, mark(contract, PRICE)))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.REQUEST_REUSED));
  }

  @Test
  void filedMarksDoNotPileUpAndARepeatOfAForgottenOneIsRefused() {
    Hash contract = scene.openForward(10 * LEASE);
    Clients.Request first = scene.done(scene.clients.ask(ALICE, mark(contract, PRICE - 1)));
    long started = world.height();
    int perBlock = 20;
    int kept = 15 * WINDOW;
    Host alice = world.host(ALICE);
    alice.onReply = (_, _) -> {};
    for (int i = 0; i < 4 * kept * perBlock; i++) {
      alice.command(-2, "mark " + i, mark(contract, PRICE + i));
      world.run(i % perBlock == 0 ? 1 : 0);
    }
    world.run(1);
    List<byte[]> filed = new ArrayList<>();
    byte[] requests = Records.prefix(ALICE, Records.Kind.REQUEST);
    alice.keepers.disk.scan(requests, requests, (key, _) -> filed.add(key));
    assertThat(filed.size()).isBetween(kept * perBlock, kept * perBlock * 3 / 2);

    long last = markOf(contract);
    long age = (world.height() - started) * Plan.BLOCK_MS;
    Command late =
        new Command.Update(contract, new ForwardOperation.Mark(PRICE - 1).toBlob()).aged(age);
    assertThat(send(ALICE, first.id, late))
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(Refusal.TOO_OLD));
    assertThat(markOf(contract)).isEqualTo(last);
  }

  @Test
  void anExpiredMarkIsNotAskedAgain() {
    Hash contract = scene.openForward(10 * LEASE);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Clients.Request far = scene.ended(scene.clients.ask(ALICE, mark(contract, 2 * PRICE)));
    assertThat(far.outcome).isInstanceOf(Reply.Failed.class);
    scene.restart(ALICE);
    assertThat(repeat(far)).isEqualTo(far.outcome);
    assertThat(scene.view(ALICE, contract).asks()).isEmpty();
  }

  @Test
  void aHandOffThatNamesAContractStaysWithItsFirstLease() {
    Hash contract = scene.open(3 * LEASE);
    Clients.Request handOff = scene.done(scene.clients.ask(ALICE, new Command.HandOff(contract)));
    scene.done(
        scene.clients.ask(ALICE, new Command.Reroute(contract, Route.via(List.of(SPARE_HUB)))));
    assertThat(repeat(handOff)).isEqualTo(handOff.outcome);
    Hash backing = scene.view(ALICE, contract).version().lease();
    assertThat(requireNonNull(world.host(ALICE).views().lease(backing)).stage())
        .isEqualTo(LeaseView.Stage.ACTIVE);
  }

  @Test
  void aRepeatedPolicyDoesNotUndoALaterOne() {
    Clients.Request trust =
        scene.done(scene.clients.ask(BOB, new Command.SetPolicy(world.host(BOB).policy)));
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    assertThat(repeat(trust)).isEqualTo(trust.outcome);
    assertThat(send(BOB, "summary", new Command.Summarise(true)))
        .isInstanceOfSatisfying(
            Summary.class, summary -> assertThat(summary.policy()).isEqualTo(Policy.DEFAULT));
  }

  @Test
  void anotherPolicyUnderAUsedIdIsRefused() {
    String id = scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT))).id;
    assertThat(send(BOB, id, new Command.SetPolicy(world.host(BOB).policy)))
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.REQUEST_REUSED));
  }

  @Test
  void aHostsRefusalIsFinalAndHidesNoEarlierSuccess() {
    Reply.Failed unknown = new Reply.Failed(Refusal.NOT_FOUND, "no such party");
    Command.SetPolicy set = new Command.SetPolicy(Policy.DEFAULT);
    Command refuse = new Command.Refuse(unknown, set.asked());
    assertThat(send(BOB, "first", refuse)).isEqualTo(unknown);
    assertThat(send(BOB, "first", set)).isEqualTo(unknown);
    assertThat(send(BOB, "first", new Command.Transfer(ALICE, 1))).isInstanceOf(Reply.Failed.class);
    Reply done = send(BOB, "second", set);
    assertThat(send(BOB, "second", refuse)).isInstanceOf(Reply.Done.class).isEqualTo(done);
  }

  @Test
  void aFirstTryKeepsItsHeight() {
    assertThat(send(BOB, "mark", new Command.FirstTry(7))).isEqualTo(Reply.Done.with(7));
    assertThat(send(BOB, "mark", new Command.FirstTry(900))).isEqualTo(Reply.Done.with(7));
  }

  @Test
  void aRepeatedFreezeNamesTheSameVersionAfterAnAnswer() {
    Hash contract = scene.open(3 * LEASE);
    ContractVersion old = scene.view(ALICE, contract).version();
    scene.done(scene.pay(ALICE, contract, 100));
    claim(old);
    Clients.Request freeze = scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(WINDOW + 1);
    assertThat(repeat(freeze)).isEqualTo(freeze.outcome);
  }

  @Test
  void ofTwoChannelsWithACheatOnlyTheOneThatItDrewOnIsClosed() {
    scene.open(LEASE);
    int older = scene.channel(ALICE, HUB).id();
    int newer = world.genesis.channels().size();
    assertThat(world.chain.submitNow(HUB, new Item.OpenChannel(ALICE, 1, STAKE))).isNull();
    world.run(2);
    // Alice has no record of this lease, as if it had ended long ago.
    long now = world.height();
    LeaseTerms terms =
        new LeaseTerms(
            Hash.ZERO,
            List.of(ALICE, HUB, BOB),
            List.of(older, scene.channel(HUB, BOB).id()),
            new Amounts(STAKE, STAKE),
            now,
            0);
    LeaseVersion term =
        new LeaseVersion.Active(1, now, now + LEASE, List.of(new LeaseVersion.Loan(0, 0)));
    Hash digest = term.digest(world.network.id(), terms.address());
    SignedLease signed =
        new SignedLease(
            term, terms.parties().stream().map(p -> Stamps.keyOf(p).sign(digest)).toList());
    world.host(HUB).retire();
    assertThat(world.chain.submitNow(HUB, new Item.HandOff(terms, 0, signed, null))).isNull();
    world.run(WINDOW);
    assertThat(world.chain.channel(older)).matches(channel -> !channel.isUsable());
    assertThat(world.chain.channel(newer)).matches(Status.Channel::isUsable);
  }

  @Test
  void anOlderChannelIsUsedAgainOnceTheNewerOneCloses() {
    int newer = world.genesis.channels().size();
    assertThat(world.chain.submitNow(HUB, new Item.OpenChannel(ALICE, 1, 0))).isNull();
    world.run(2);
    scene.done(scene.clients.ask(ALICE, new Command.CloseChannel(newer, "")));
    scene.open(LEASE);
    assertThat(world.host(ALICE).leases().getFirst().terms().channels())
        .startsWith(scene.channel(ALICE, HUB).id());
  }

  /** Loses what Alice says about contracts, except pings, and gives the versions she proposes. */
  private List<ContractVersion> silenceAlice() {
    List<ContractVersion> proposed = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (letter.from() == ALICE && letter.message() instanceof ContractMessage.Propose m) {
            proposed.add(m.proposal().version());
          }
          return letter.message() instanceof ContractMessage.Ping
              || !(letter.from() == ALICE && letter.message() instanceof ContractMessage);
        });
    return proposed;
  }

  /** Bob signs a version that Alice proposed, and claims the contract with it. */
  private void claim(ContractVersion version) {
    Hash digest = version.digest(world.network.id());
    ContractView view = scene.view(ALICE, version.contract());
    Cosigned<ContractVersion> signed =
        Cosigned.of(
            version, Side.FIRST, Stamps.keyOf(ALICE).sign(digest), Stamps.keyOf(BOB).sign(digest));
    assertThat(world.chain.submitNow(BOB, new Item.ClaimContract(view.terms(), signed))).isNull();
  }

  private void toAlice(Message message) {
    world.wires.deliver(new Wires.Letter(BOB, ALICE, message));
  }

  private static Command mark(Hash contract, long price) {
    return new Command.Update(contract, new ForwardOperation.Mark(price).toBlob());
  }

  private long markOf(Hash contract) {
    return ForwardState.of(scene.view(ALICE, contract).version().state()).mark();
  }

  private Reply repeat(Clients.Request request) {
    return send(request.account, request.id, request.command);
  }

  /** One try, outside the clients' books, which must be answered within a block or two. */
  private Reply send(int account, String id, Command command) {
    Host host = world.host(account);
    BiConsumer<Long, Reply> usual = host.onReply;
    List<Reply> replies = new ArrayList<>();
    host.onReply =
        (ticket, reply) -> {
          if (ticket < 0) {
            replies.add(reply);
          } else {
            usual.accept(ticket, reply);
          }
        };
    host.command(-1, id, command);
    world.runUntil(2, () -> !replies.isEmpty());
    host.onReply = usual;
    assertThat(replies).hasSize(1);
    return replies.getFirst();
  }
}
