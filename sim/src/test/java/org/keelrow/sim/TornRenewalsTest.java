package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.RecordCodecs;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Interest when a hub's price changes and a renewal is left half signed. */
class TornRenewalsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT_HUB = PATH.getLast();
  private static final long DEAR = 200_000;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.open(3 * LEASE);
  private final LeaseTerms terms = lease(ALICE).terms();
  private final LeaseVersion.Active first = term(ALICE);
  private Predicate<Wires.Letter> lost = _ -> false;

  TornRenewalsTest() {
    world.wires.gates.add(letter -> !lost.test(letter));
  }

  @Test
  void theFirstEndsEventsKeepEachTermThatARenewalReplaced() {
    assertThat(world.runUntil(LEASE, () -> term(ALICE).number() == 2)).isTrue();
    LeaseVersion.Active second = term(ALICE);
    assertThat(world.runUntil(LEASE, () -> term(ALICE).number() == 3)).isTrue();
    List<Event> events = new ArrayList<>();
    world.host(ALICE).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.LEASE_RENEWED)
        .map(event -> requireNonNull(event.booking()).endedTerm())
        .containsExactly(first, second);
  }

  @Test
  void theEventsAddUpToWhatHasAccruedThoughAnExtensionOvertakesARenewal() {
    lost = letter -> letter.from() == ALICE && letter.message() instanceof LeaseMessage.Complete;
    assertThat(world.runUntil(LEASE, () -> term(ALICE).number() == 2)).isTrue();
    lost = letter -> letter.from() == ALICE && letter.message() instanceof LeaseMessage;
    world.host(HUB).kill();
    world.run(Scene.WINDOW);
    world.host(HUB).start();
    assertThat(world.runUntil(LEASE, () -> !term(HUB).equals(first))).isTrue();
    assertThat(term(HUB).isSameRound(first)).isTrue();
    deliver(HUB, ALICE, new LeaseMessage.Complete(terms, requireNonNull(lease(HUB).term())));
    world.run(1);
    assertThat(term(ALICE)).isEqualTo(term(HUB));
    lost = _ -> false;
    assertThat(world.runUntil(LEASE, () -> term(ALICE).number() > 1)).isTrue();
    List<LeaseVersion.Active> held = new ArrayList<>();
    for (Event event : world.host(ALICE).events()) {
      if (event.kind() == Event.Kind.LEASE_RENEWED) {
        held.add(requireNonNull(requireNonNull(event.booking()).endedTerm()));
      }
    }
    assertThat(held).map(LeaseVersion.Active::number).containsExactly(1, 2, 1);

    // The manual's recipe.
    List<LeaseVersion.Active> counted = new ArrayList<>();
    held.add(term(ALICE));
    for (LeaseVersion.Active next : held) {
      counted.removeIf(earlier -> earlier.number() >= next.number());
      counted.add(next);
    }
    long accrued = 0;
    for (int i = 1; i < counted.size(); i++) {
      LeaseVersion.Active term = counted.get(i - 1);
      long blocks = counted.get(i).from() - term.from();
      long ratePpm = term.loans().getFirst().ratePpm();
      accrued += terms.total() * ratePpm * blocks * Plan.BLOCK_MS / 31_536_000_000L;
    }
    assertThat(accrued).isPositive().isEqualTo(term(ALICE).loans().getFirst().accrued());
  }

  @Test
  void theFirstEndsEventsKeepARenewalThatWasPaidForAndNeverCompleted() {
    LeaseVersion.Active torn = tear();
    lost = letter -> isSignatures(letter, ALICE, LeaseVersion.Active.class);
    world.run(2);
    scene.clients.ask(ALICE, new Command.Settle(contract, 0L));
    assertThat(world.runUntil(LEASE, () -> lease(ALICE).closed() != null)).isTrue();
    List<Event> events = new ArrayList<>();
    world.host(ALICE).views().events(0, events::add);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.RENEWAL_UNFINISHED)
        .map(event -> requireNonNull(event.booking()).endedTerm())
        .containsExactly(torn);
    var closed = (LeaseVersion.Closed) requireNonNull(lease(ALICE).closed()).version();
    assertThat(closed.interest().getFirst())
        .isEqualTo(torn.earnedBy(closed.asOf(), terms.total(), Plan.BLOCK_MS).getFirst());
  }

  @Test
  void aHubSignsNoRenewalThatForgetsOneThatItSigned() {
    LeaseVersion.Active torn = tear();
    scene.restart(HUB);
    assertThat(isSignedOnOffer(following(first, torn))).isFalse();
    assertThat(isSignedOnOffer(following(torn, torn))).isTrue();
  }

  @Test
  void aHubSignsNoExtensionThatWouldOutrankADearerRenewal() {
    LeaseVersion.Active torn = tear();
    world.host(ALICE).kill();
    scene.reprice(HUB, 1);
    assertThat(isSignedOnOffer(first.endingAt(torn.deadline() + 1))).isFalse();
    assertThat(term(HUB)).isEqualTo(first);
  }

  @Test
  void aWithheldHigherNumberDoesNotHideADearerRenewal() {
    world.run(10);
    var withheld = new LeaseVersion.Active(9, first.from(), first.deadline(), first.loans(), true);
    assertThat(isSignedOnOffer(withheld)).isTrue();

    // Once the first was held, the hub would take this for an extension that it had replaced.
    LeaseVersion.Active dearer = following(first, withRate(first, DEAR));
    assertThat(isSignedOnOffer(dearer.endingAt(first.deadline() + 1))).isFalse();
  }

  @Test
  void aHubSignsNoTermAfterAHandOff() {
    world.run(10);
    lost = letter -> letter.message() instanceof ChannelMessage;
    assertThat(world.chain.submitNow(Scene.BOB, new Item.FastHandOff(terms, 2))).isNull();
    assertThat(world.runUntil(5, () -> lease(HUB).status() != null)).isTrue();

    LeaseVersion next = following(first, first);
    assertThat(isSignedOnOffer(next)).isFalse();
  }

  @Test
  void aHubRemembersEveryRenewalThatItSigned() {
    LeaseVersion.Active torn = tear();
    world.host(ALICE).kill();
    scene.reprice(HUB, 1);
    LeaseVersion.Active cheap = following(torn, withRate(torn, 1));
    assertThat(isSignedOnOffer(cheap)).isTrue();
    assertThat(isSignedOnOffer(following(cheap, cheap))).isFalse();
    assertThat(isSignedOnOffer(following(torn, cheap))).isTrue();
  }

  @Test
  void aHubSignsNoCloseThatForgetsARenewalThatItSigned() {
    LeaseVersion.Active torn = tear();
    assertThat(isSignedOnOffer(closeBy(first))).isFalse();
    assertThat(isSignedOnOffer(closeBy(torn))).isTrue();
  }

  @Test
  void aHubSignsNoRenewalAfterAClose() {
    world.run(2);
    assertThat(isSignedOnOffer(closeBy(first))).isTrue();
    assertThat(isSignedOnOffer(following(first, first))).isFalse();
  }

  @Test
  void aRecordOfTheLastReleaseStillCountsItsHalfSignedRenewal() {
    LeaseVersion.Active torn = tear();
    for (int account : List.of(ALICE, HUB)) {
      world.host(account).kill();
      Disk disk = world.host(account).keepers.disk;
      byte[] key = Records.key(account, Records.Kind.LEASE, terms.address());
      byte[] now =
          RecordCodecs.withUndatedProxies(key, requireNonNull(disk.get(key)), world.plan.params());
      byte[] before = RecordCodecs.withoutUnfinishedRenewals(key, now, world.plan.params());
      assertThat(before.length).isLessThan(now.length);
      assertThat(RecordCodecs.recode(disk, key, before, world.plan.params())).isEqualTo(now);
      disk.apply(List.of(new Write(key, before)));
    }
    world.host(HUB).start();
    assertThat(isSignedOnOffer(following(first, torn))).isFalse();
  }

  @Test
  void aHubSignsNoCloseThatItsLeftReserveDoesNotCover() {
    tear();
    long reserve = requireNonNull(lease(HUB).left()).funded();
    LeaseVersion.Closed fair = closeBy(halfSigned());
    List<Long> interest = List.of(fair.interest().getFirst(), reserve);
    assertThat(isSignedOnOffer(new LeaseVersion.Closed(fair.leftShare(), fair.asOf(), interest)))
        .isFalse();
  }

  @Test
  void aLoweredPriceDoesNotReachBack() {
    world.run(10);
    world.host(ALICE).kill();
    scene.reprice(HUB, 1);
    LeaseVersion.Active cheap = withRate(first, 1);
    LeaseVersion.Active backdated =
        new LeaseVersion.Active(2, first.from(), first.deadline(), cheap.loans(), true);
    scene.restart(HUB);
    assertThat(isSignedOnOffer(backdated)).isFalse();
    assertThat(isSignedOnOffer(following(first, cheap))).isTrue();
  }

  @Test
  void anHonestRenewalFollowsATornOneAndPaysWhatThatOffered() {
    LeaseVersion.Active torn = tear();
    scene.restart(ALICE);
    scene.reprice(HUB, DEAR / 2);
    lost = _ -> false;
    assertThat(world.runUntil(4, () -> term(HUB).number() == 3)).isTrue();
    LeaseVersion.Active third = term(HUB);
    assertThat(third.loans().getFirst())
        .isEqualTo(new LeaseVersion.Loan(fineBy(torn, 0, third.from()), DEAR / 2));
    assertThat(third.loans().getLast().accrued()).isEqualTo(fineBy(first, 1, third.from()));
    assertThat(scene.transactions()).as("the two prices").isEqualTo(2);
    scene.audit();
  }

  @Test
  void anHonestCloseFollowsATornRenewalWithoutTheLedger() {
    LeaseVersion.Active torn = tear();
    lost = letter -> isSignatures(letter, ALICE, LeaseVersion.Active.class);
    scene.done(scene.clients.ask(BOB, new Command.Settle(contract, null)));
    assertThat(world.runUntil(3, () -> lease(HUB).closed() != null)).isTrue();
    LeaseVersion.Closed closed =
        (LeaseVersion.Closed) requireNonNull(lease(HUB).closed()).version();
    assertThat(closed.interest())
        .isEqualTo(torn.earnedBy(closed.asOf(), terms.total(), Plan.BLOCK_MS));
    assertThat(scene.transactions()).as("the price").isEqualTo(1);
    scene.audit();
  }

  @Test
  void theFirstEndSignsNoCloseForMoreThanItOffered() {
    LeaseVersion.Active torn = tear();
    lost = letter -> isSignatures(letter, ALICE, LeaseVersion.class);
    scene.done(scene.clients.ask(BOB, new Command.Settle(contract, null)));
    LeaseVersion.Closed fair = closeBy(torn);
    long hub = fair.interest().getFirst();
    long next = fair.interest().getLast();
    List<Long> atItsStart = torn.earnedBy(torn.from(), terms.total(), Plan.BLOCK_MS);
    for (LeaseVersion.Closed dear :
        List.of(
            new LeaseVersion.Closed(fair.leftShare(), fair.asOf(), List.of(hub + 1, next)),
            new LeaseVersion.Closed(fair.leftShare(), first.from(), atItsStart))) {
      assertThat(isSignedWhenItComesBack(ALICE, dear)).isFalse();
    }
    assertThat(isSignedWhenItComesBack(ALICE, fair)).isTrue();
  }

  /** The hub raises its price, and signs a renewal whose signatures never reach the first end. */
  private LeaseVersion.Active tear() {
    scene.reprice(HUB, DEAR);
    lost = letter -> isSignatures(letter, ALICE, LeaseVersion.class);
    assertThat(world.runUntil(LEASE, () -> lease(HUB).halfSigned() != null)).isTrue();
    world.run(1);
    assertThat(halfSigned().loans().getFirst().ratePpm()).isEqualTo(DEAR);
    return halfSigned();
  }

  private static boolean isSignatures(Wires.Letter letter, int to, Class<?> kind) {
    return letter.to() == to
        && letter.message() instanceof LeaseMessage.Signatures signatures
        && kind.isInstance(signatures.signed().version());
  }

  /** Plays everyone else's part of a round to the hub. */
  private boolean isSignedOnOffer(LeaseVersion version) {
    world.host(ALICE).kill();
    deliver(ALICE, HUB, new LeaseMessage.Offer(0, terms, version, 0));
    return isSignedWhenItComesBack(HUB, version);
  }

  private boolean isSignedWhenItComesBack(int account, LeaseVersion version) {
    int next = account == ALICE ? HUB : NEXT_HUB;
    SignedLease signed = scene.signed(terms, version, terms.parties().indexOf(next));
    deliver(next, account, new LeaseMessage.Signatures(terms, signed));
    world.run(1);
    return world.archive.hasSigned(account, terms.address(), version);
  }

  /**
   * The version after a model, at its rates, with the interest of one term up to the last block.
   */
  private LeaseVersion.Active following(LeaseVersion.Active earning, LeaseVersion.Active model) {
    long from = world.height() - 1;
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int hub = 0; hub < terms.hubs(); hub++) {
      long accrued = fineBy(hub == 0 ? earning : first, hub, from);
      loans.add(new LeaseVersion.Loan(accrued, model.loans().get(hub).ratePpm()));
    }
    return new LeaseVersion.Active(model.number() + 1, from, model.deadline(), loans, true);
  }

  private static LeaseVersion.Active withRate(LeaseVersion.Active term, long ratePpm) {
    LeaseVersion.Loan loan = new LeaseVersion.Loan(term.loans().getFirst().accrued(), ratePpm);
    return new LeaseVersion.Active(
        term.number(), term.from(), term.deadline(), List.of(loan, term.loans().getLast()), true);
  }

  private LeaseVersion.Closed closeBy(LeaseVersion.Active term) {
    long asOf = world.height() - 1;
    List<Long> interest = term.earnedBy(asOf, terms.total(), Plan.BLOCK_MS);
    return new LeaseVersion.Closed(terms.stakes().first(), asOf, interest);
  }

  private long fineBy(LeaseVersion.Active term, int hub, long height) {
    return term.fineBy(hub, height, terms.total(), Plan.BLOCK_MS);
  }

  private LeaseView lease(int account) {
    return world.host(account).leases().getFirst();
  }

  private LeaseVersion.Active term(int account) {
    return (LeaseVersion.Active) requireNonNull(lease(account).term()).version();
  }

  private LeaseVersion.Active halfSigned() {
    return (LeaseVersion.Active) requireNonNull(lease(HUB).halfSigned()).version();
  }

  private void deliver(int from, int to, Message message) {
    world.wires.deliver(new Wires.Letter(from, to, message));
  }
}
