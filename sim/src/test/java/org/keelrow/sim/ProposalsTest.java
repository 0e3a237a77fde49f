package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Asker;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.contract.StepCost;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.core.TokenUses;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;

/** How long requests wait for a second token, how many may, and how long the day's count lasts. */
class ProposalsTest {
  private static final int DAY = (int) (Duration.ofDays(1).toMillis() / Plan.BLOCK_MS);
  private static final long ALONE = 100_00;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final BiConsumer<Long, Reply> scripted = world.host(ALICE).onReply;
  private final List<Reply> replies = new ArrayList<>();
  private final Set<String> ended = new HashSet<>();
  private long tickets = 1000;

  @BeforeEach
  void guard() {
    var guard = new Policy.Guard(ALONE, List.of("ann", "ben"));
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(policyWith(guard))));
    world.run(Scene.WINDOW);
    world.host(ALICE).onReply = (_, reply) -> replies.add(reply);
  }

  private static Policy policyWith(Policy.Guard guard) {
    Policy usual = Policy.DEFAULT;
    return new Policy(
        usual.trading(), usual.lending(), usual.rebalancing(), usual.trustLimits(), null, guard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsNotTakenInADayFailsForGood(boolean approved) {
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Pending.class);
    Proposal proposal = waiting().getFirst();
    if (approved) {
      assertThat(decide(proposal, true)).isInstanceOf(Reply.Done.class);
    }
    world.run(DAY);
    scene.restart(ALICE);
    world.run(Scene.WINDOW);

    assertRefused(decide(proposal, true), Refusal.NOT_FOUND);
    assertRefused(pay("clerk", "wire", ALONE + 1), Refusal.EXPIRED);
    assertRefused(pay("ann", "wire", ALONE + 1), Refusal.EXPIRED);
    assertThat(waiting()).isEmpty();
    assertThat(transfers()).isZero();
  }

  @Test
  void repeatsDoNotProlongOneAndItCanBeTakenNearTheEndOfItsDay() {
    pay("clerk", "wire", ALONE + 1);
    Proposal proposal = waiting().getFirst();
    world.run(DAY - 10);
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Pending.class);
    assertThat(waiting()).containsExactly(proposal);

    decide(proposal, true);
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Done.class);
    world.run(DAY);
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Done.class);
    assertThat(transfers()).isEqualTo(1);
  }

  @Test
  void theDaysAmountIsFreeAgainOnlyAfterADay() {
    assertThat(pay("clerk", "first", ALONE)).isInstanceOf(Reply.Done.class);
    world.run(DAY - 10);
    assertThat(pay("ann", "early", 1)).isInstanceOf(Reply.Pending.class);
    world.run(11);
    assertThat(pay("ann", "next day", ALONE)).isInstanceOf(Reply.Done.class);
    assertThat(pay("ann", "early", 1)).isInstanceOf(Reply.Pending.class);
  }

  @Test
  void aTokenHasRoomForSixteenAndThePartyForFortyEight() {
    for (String token : List.of("a", "b", "c")) {
      for (int n = 0; n < 16; n++) {
        assertThat(pay(token, token + n, ALONE + 1)).isInstanceOf(Reply.Pending.class);
      }
      assertRefused(pay(token, token + 16, ALONE + 1), Refusal.OVERLOADED);
    }
    assertRefused(pay("d", "last", ALONE + 1), Refusal.OVERLOADED);
    assertThat(pay("a", "a0", ALONE + 1)).as("a repeat").isInstanceOf(Reply.Pending.class);
    assertThat(waiting()).hasSize(48);

    decide(waiting().getFirst(), false);
    assertThat(pay("d", "last", ALONE + 1)).isInstanceOf(Reply.Pending.class);
    assertThat(transfers()).isZero();
  }

  @Test
  void thoseOfAnEndedTokenMakeRoomAndFailForGood() {
    for (String token : List.of("a", "b", "c")) {
      for (int n = 0; n < 16; n++) {
        pay(token, token + n, ALONE + 1);
      }
    }
    ended.add("b");

    assertThat(pay("d", "last", ALONE + 1)).isInstanceOf(Reply.Pending.class);
    assertThat(waiting()).hasSize(33).noneMatch(one -> one.token().equals("b"));
    assertRefused(pay("ann", "b0", ALONE + 1), Refusal.EXPIRED);
    assertThat(transfers()).isZero();
  }

  @Test
  void oneThatIsTooLongToShowIsRefused() {
    var transfer = new Command.Transfer(BOB, ALONE + 1);
    assertRefused(run("clerk", "long", transfer, Proposal.MOST_BYTES + 1), Refusal.INVALID);
    assertThat(run("clerk", "fits", transfer, Proposal.MOST_BYTES))
        .isInstanceOf(Reply.Pending.class);
    scene.restart(ALICE);
    world.run(Scene.WINDOW);
    assertThat(decide(waiting().getFirst(), true)).isInstanceOf(Reply.Done.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {ALONE, ALONE + 1})
  void aPaymentThatARestartLosesIsNeitherCountedNorApprovedTwice(long cents) {
    Hash contract = openAndLeaveAPaymentUnsigned(cents);
    scene.restart(ALICE);
    world.host(BOB).start();
    world.run(Scene.WINDOW);

    assertThat(waiting()).hasSize(cents > ALONE ? 1 : 0).allMatch(Proposal::isApproved);
    assertThat(run("clerk", "rent", payment(contract, cents), 1)).isInstanceOf(Reply.Done.class);
    assertThat(scene.gain(BOB, contract)).isEqualTo(-cents);
    assertThat(waiting()).isEmpty();
    assertThat(world.host(ALICE).views().tokenUse("", world.height()))
        .isEqualTo(cents > ALONE ? 0 : cents);
  }

  @Test
  void aPaymentThatIsUnderWayCannotBeRejected() {
    Hash contract = openAndLeaveAPaymentUnsigned(ALONE + 1);
    assertRefused(decide(waiting().getFirst(), false), Refusal.WRONG_STATE);
    world.host(BOB).start();
    assertThat(world.runUntil(Scene.LEASE, () -> waiting().isEmpty())).isTrue();
    assertThat(scene.gain(BOB, contract)).isEqualTo(-ALONE - 1);
  }

  /** Release 0.9.0 takes any saved proposal for one that it may still fail. */
  @Test
  void noProposalIsSavedBesideASignedPayment() {
    Hash contract = open();
    Command payment = payment(contract, ALONE + 1);
    run("clerk", "rent", payment, 1);
    decide(waiting().getFirst(), true);
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    send("clerk", "rent", payment, 1);
    world.run(2);

    assertThat(requireNonNull(world.host(ALICE).views().contract(contract)).pending()).isTrue();
    assertThat(waiting()).isEmpty();
    scene.restart(ALICE);
    world.wires.gates.removeLast();
    world.run(Scene.WINDOW);
    assertThat(run("clerk", "rent", payment, 1)).isInstanceOf(Reply.Done.class);
    assertThat(scene.gain(BOB, contract)).isEqualTo(-ALONE - 1);
  }

  /** Release 0.9.0 would give the whole sum back if that request failed. */
  @Test
  void theDaysSumLiesAtNoRequestsId() {
    pay("clerk", "first", 1);
    pay("clerk", "second", ALONE - 1);

    var disk = world.host(ALICE).keepers.disk;
    assertThat(world.host(ALICE).views().tokenUse("", world.height())).isEqualTo(ALONE);
    for (String request : List.of("first", "second")) {
      assertThat(TokenUses.saved(disk, ALICE, "", Requests.idOf(ALICE, request))).isZero();
    }
  }

  @Test
  void aPaymentThatARestartHasLostCanBeRejected() {
    Hash contract = openAndLeaveAPaymentUnsigned(ALONE + 1);
    scene.restart(ALICE);
    world.host(BOB).start();
    world.run(Scene.WINDOW);

    assertThat(decide(waiting().getFirst(), false)).isInstanceOf(Reply.Done.class);

    assertRefused(run("clerk", "rent", payment(contract, ALONE + 1), 1), Refusal.REJECTED);
    assertThat(scene.gain(BOB, contract)).isZero();
  }

  @Test
  void anApprovalThatIsNotUsedYetEndsWithItsToken() {
    pay("clerk", "wire", ALONE + 1);
    Proposal proposal = waiting().getFirst();
    decide(proposal, true);
    ended.add("ben");
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Pending.class);
    assertThat(transfers()).isZero();

    run("ann", "second", new Command.Countersign(proposal.code(), true, false), 1);
    assertThat(pay("clerk", "wire", ALONE + 1)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void theDaysAmountHasNoBoundOnDealsAndKeepsFewRecords() {
    Hash contract = open();
    var guard = new Policy.Guard(600_00, List.of("ann", "ben"));
    send("clerk", "policy", new Command.SetPolicy(policyWith(guard)), 1);
    world.run(2);
    decide(waiting().getFirst(), true);
    assertThat(run("clerk", "policy", new Command.SetPolicy(policyWith(guard)), 1))
        .isInstanceOf(Reply.Done.class);
    replies.clear();
    for (int n = 1; n <= 51_000; n++) {
      send("clerk", "cent " + n, payment(contract, 1), 1);
      int sent = n;
      assertThat(n % 3000 > 0 || world.runUntil(Scene.LEASE, () -> replies.size() == sent))
          .isTrue();
    }
    assertThat(replies).allMatch(Reply.Done.class::isInstance);
    scene.restart(ALICE);
    assertThat(world.host(ALICE).views().tokenUse("", world.height())).isEqualTo(51_000);
    byte[] counts = Records.prefix(ALICE, Records.Kind.TOKEN_USE);
    assertThat(Records.page(world.host(ALICE).keepers.disk, counts, counts, 1000))
        .hasSizeLessThan(DAY);
  }

  @Test
  void aCallHasAPlaceForItsHigherLimitWhileAllOthersAreTaken() {
    world.host(ALICE).onReply = scripted;
    PortfolioScene p = new PortfolioScene(scene, PortfolioScene.DAY);
    p.trade(30, PortfolioScene.PRICE);
    scene.done(scene.clients.ask(ALICE, new Command.SetLimit(p.address, 1)));
    world.host(ALICE).onReply = (_, reply) -> replies.add(reply);
    for (int i = 0; i < 48; i++) {
      assertThat(pay("clerk " + i / 16, "wire " + i, ALONE + 1)).isInstanceOf(Reply.Pending.class);
    }
    var higher = new Command.SetLimit(p.address, PortfolioScene.AMPLE);
    assertRefused(run("clerk 0", "early", higher, 1), Refusal.OVERLOADED);

    p.curve(PortfolioScene.PRICE * 85 / 100);
    assertThat(run("clerk 0", "limit", higher, 1)).isInstanceOf(Reply.Pending.class);
    assertRefused(run("clerk 0", "another", higher, 1), Refusal.OVERLOADED);
    long request = Requests.idOf(ALICE, "limit");
    decide(
        waiting().stream().filter(one -> one.request() == request).findAny().orElseThrow(), true);
    assertThat(run("clerk 0", "limit", higher, 1)).isInstanceOf(Reply.Done.class);
    assertThat(world.runUntil(Scene.WINDOW, () -> p.paidTo(BOB) > 0)).isTrue();
  }

  private Hash open() {
    Clients.Request open = scene.askToOpen(3 * Scene.LEASE);
    assertThat(
            world.runUntil(
                Scene.LEASE, () -> replies.stream().anyMatch(Reply.Done.class::isInstance)))
        .isTrue();
    open.outcome = replies.getLast();
    return open.contract();
  }

  private Hash openAndLeaveAPaymentUnsigned(long cents) {
    Hash contract = open();
    world.host(BOB).kill();
    world.run(2 * Scene.WINDOW);
    Command payment = payment(contract, cents);
    if (cents > ALONE) {
      assertThat(run("clerk", "rent", payment, 1)).isInstanceOf(Reply.Pending.class);
      decide(waiting().getFirst(), true);
    }
    send("clerk", "rent", payment, 1);
    world.run(2);
    return contract;
  }

  private static Command payment(Hash contract, long cents) {
    return new Command.Update(contract, new BalancePayment(cents).toBlob());
  }

  private Reply pay(String token, String id, long cents) {
    return run(token, id, new Command.Transfer(BOB, cents), 1);
  }

  private Reply decide(Proposal proposal, boolean approve) {
    var decision = new Command.Countersign(proposal.code(), approve, false);
    return run("ben", "decision " + replies.size(), decision, 1);
  }

  private Reply run(String token, String id, Command command, int shownBytes) {
    int before = replies.size();
    send(token, id, command, shownBytes);
    assertThat(world.runUntil(Scene.WINDOW, () -> replies.size() > before)).isTrue();
    return replies.getLast();
  }

  private void send(String token, String id, Command command, int shownBytes) {
    var asker =
        new Asker(
            token,
            () -> new Blob(new byte[shownBytes]),
            deal -> StepCost.of(deal, world.network.params()).total(),
            false,
            ended::contains);
    world.host(ALICE).command(++tickets, id, new Command.Asked(command, asker));
  }

  private List<Proposal> waiting() {
    List<Proposal> all = new ArrayList<>();
    world
        .host(ALICE)
        .views()
        .notes(Blob.EMPTY, (_, note) -> all.add(In.decode(note.bytes(), Proposal::read)));
    return all;
  }

  private long transfers() {
    return world.chain.balance(ALICE).transfers();
  }

  private static void assertRefused(Reply reply, Refusal code) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(code));
  }
}
