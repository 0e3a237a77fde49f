package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.StandardRules;

/** Ends that are switched off with no warning, while honest hubs extend by their mandates. */
class SleepTest {
  static final int DAY = LEASE / 2;
  static final Params PARAMS =
      new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
  static final Edition SECOND_EDITION = StandardRules.BOOK.latest().numbered(2);
  private static final List<Integer> HUBS = List.of(2, 3, 4);
  private static final List<Integer> BOTH = List.of(ALICE, BOB);

  private Scene scene = new Scene(1);

  @Test
  void eitherEndOrBothCanBeOffForFourteenDaysFromAnyMoment() {
    for (int after = 0; after < 2 * DAY; after++) {
      for (List<Integer> ends : List.of(List.of(ALICE), List.of(BOB), BOTH)) {
        scene = new Scene(after);
        Hash contract = open(HUBS.subList(0, 1 + after % 3), STAKE, 19 * DAY);
        scene.world.run(after);

        sleep(ends, 14 * DAY);
        scene.done(scene.pay(BOB, contract, 5));
        scene.world.run(2 * DAY);

        assertThat(scene.transactions()).as("%s from block %d", ends, after).isZero();
        scene.audit();
      }
    }
  }

  @Test
  void theEndsNeedNeverBeAwakeTogether() {
    open(HUBS, STAKE, 70 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());

    for (int visit = 0; visit < 10; visit++) {
      scene.world.run(5 * DAY + 5);
      scene.world.host(visit % 2).start();
      scene.world.run(4 * WINDOW + 2);
      scene.world.host(visit % 2).kill();
    }

    assertThat(scene.transactions()).isZero();
    BOTH.forEach(end -> scene.world.host(end).start());
    scene.audit();
  }

  @Test
  void hubsLockForOnlyTwoDaysAtATimeAndPutUpOnlyTheLaterHubsInterest() {
    open(HUBS, STAKE, 30 * DAY);
    LeaseVersion.Active first = term(ALICE);
    assertThat(reserveOf(ALICE))
        .isEqualTo(interestBy(first, held(ALICE).mandates().getFirst().last(), 0));
    assertThat(held(ALICE).mandates().getFirst().last()).isEqualTo(first.from() + 17 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());

    for (int block = 0; block < 14 * DAY; block++) {
      scene.world.run(1);
      assertThat(term(3).deadline() - scene.world.height()).isBetween(DAY / 2L, (long) LEASE);
    }

    scene.world.runUntil(DAY, () -> term(3).deadline() - scene.world.height() > DAY + WINDOW);
    for (int hop = 1; hop <= 3; hop++) {
      assertThat(reserveOf(hop + 1)).isEqualTo(interestBy(first, term(3).deadline(), hop));
    }
  }

  @Test
  void aHubPassesOnOnlyTheInterestThatItHasBeenPaid() {
    open(HUBS, STAKE, 3 * DAY);
    scene.world.wires.gates.add(
        letter -> !(letter.from() == ALICE && letter.message() instanceof ChannelMessage.Propose));

    scene.world.run(DAY + WINDOW);

    assertThat(term(2).number()).isEqualTo(2);
    assertThat(requireNonNull(lease(2).right()).paid()).isZero();
  }

  @Test
  void anEndThatWakesWhileItsHubIsDownAsksTheOthers() {
    open(HUBS, STAKE, 10 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());
    scene.world.run(5 * DAY);
    scene.world.runUntil(DAY, () -> term(3).deadline() - scene.world.height() > LEASE - WINDOW - 2);
    scene.world.host(2).kill();

    BOTH.forEach(end -> scene.world.host(end).start());
    scene.world.run(3 * WINDOW);

    assertThat(scene.transactions()).isZero();
    assertThat(term(ALICE)).isEqualTo(term(3));
    assertThat(lease(ALICE).backBy()).isGreaterThan(term(3).deadline());
  }

  @Test
  void aHubExtendsOnlyAsFarAsItsLeftProxyPays() {
    open(HUBS, STAKE, 10 * DAY);
    long deadline = term(3).deadline();
    scene.world.host(ALICE).kill();
    scene.world.wires.gates.add(
        letter -> !(letter.from() == 2 && letter.message() instanceof ChannelMessage.Propose));

    scene.world.run(DAY + WINDOW);

    assertThat(lease(4).halfSigned()).isNotNull();
    assertThat(lease(3).halfSigned()).isNull();
    assertThat(term(3).deadline()).isEqualTo(deadline);
  }

  @Test
  void aHubPutsUpNoMoreThanItsLimitForDearerHubs() {
    scene = new Scene(1, 40, false, 40 * LEASE);
    scene.reprice(3, 240_000);
    scene.reprice(4, 240_000);
    scene.world.run(1);
    open(HUBS, STAKE, 1000 * DAY);
    scene.world.host(ALICE).kill();

    assertThat(scene.world.runUntil(400 * DAY, () -> lease(2).stage() != LeaseView.Stage.ACTIVE))
        .isTrue();

    assertThat(reserveOf(2)).isBetween(2 * STAKE * 3 / 100, 2 * STAKE * 55 / 1000);
  }

  @Test
  void aHubCanStillLeave() {
    open(HUBS, STAKE, 10 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());
    scene.world.run(5 * DAY);

    scene.done(scene.clients.ask(3, new Command.DeclineRenewal(lease(3).address())));

    assertHandedOffBy(term(3).deadline());
  }

  @Test
  void aHubThatWantsMoreHandsOffAndIsPaidOnlyWhatWasAccepted() {
    open(HUBS, STAKE, 10 * DAY);
    LeaseVersion.Active accepted = term(ALICE);
    BOTH.forEach(end -> scene.world.host(end).kill());
    scene.world.run(5 * DAY);

    scene.reprice(3, 200_000);

    Status.Lease status = assertHandedOffBy(term(3).deadline());
    assertThat(scene.world.host(2).events())
        .anyMatch(event -> event.text().equals("not renewed by hub3: its rate has gone up"));
    assertThat(requireNonNull(status.verdict()).interestOn(0))
        .isEqualTo(interestBy(accepted, requireNonNull(status.pot()).height(), 0));
  }

  @Test
  void aLeaseIsHandedOffBeforeItsMandateRunsOut() {
    open(HUBS, STAKE, 22 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());

    assertHandedOffBy(scene.world.height() + 17 * DAY);
  }

  @Test
  void aHubExtendsForSeventeenDaysAtMostWhateverTheMandatesAllow() {
    open(List.of(2), 1, 3 * DAY);
    BOTH.forEach(end -> scene.world.host(end).retire());
    LeaseVersion.Active first = term(2);
    var next = new LeaseVersion.Active(2, first.from(), first.deadline(), first.loans(), true);
    LeaseTerms terms = lease(2).terms();
    scene.world.host(2).receive(ALICE, new LeaseMessage.Offer(0, terms, next, 0));
    scene.world.run(1);
    scene
        .world
        .host(2)
        .receive(ALICE, new LeaseMessage.Complete(terms, scene.signed(terms, next, 0)));

    assertThat(scene.world.runUntil(17 * DAY, () -> lease(2).status() != null)).isTrue();
    assertThat(scene.world.height()).isGreaterThan(14 * DAY);
  }

  @Test
  void aLeaseIsHandedOffWithinFourDaysOfAMaturityThatBothEndsSleepThrough() {
    long maturity = scene.world.height() + 3 * DAY;
    open(HUBS, STAKE, 3 * DAY);
    BOTH.forEach(end -> scene.world.host(end).kill());

    assertHandedOffBy(maturity + 4 * DAY);
  }

  @Test
  void aLeaseOfTheSecondEditionGetsItsMandatesAtItsNextRenewal() {
    scene = new Scene(1, false, PARAMS, List.of(), SECOND_EDITION);
    open(HUBS, STAKE, 20 * DAY);
    scene.world.run(DAY + WINDOW);
    assertThat(term(3).mandated()).isFalse();
    scene.world.chain.ledger.adopt(StandardRules.BOOK.latest());
    scene.world.run(DAY);

    sleep(BOTH, 14 * DAY);
    scene.world.run(DAY);

    assertThat(scene.transactions()).isZero();
    scene.audit();
  }

  @Test
  void whatTheWarningsNameMakesEveryShortMandateWhole() {
    for (int i = 0; i < 6; i++) {
      open(List.of(2), 10 * STAKE, 60 * DAY);
    }
    int channel = scene.channel(ALICE, 2).id();
    long free = requireNonNull(scene.world.host(ALICE).views().channel(channel)).free();
    scene.done(scene.clients.ask(ALICE, new Command.Withdraw(channel, free - 12 * STAKE - 60_00)));
    open(List.of(2), 2 * STAKE, 60 * DAY);
    open(List.of(2), 10 * STAKE, 60 * DAY);
    List<Event> warnings =
        scene.world.host(ALICE).events().stream()
            .filter(event -> event.kind() == Event.Kind.MANDATE_SHORT)
            .toList();
    for (Event warning : warnings) {
      long cents = Long.parseLong(warning.text().replaceAll(" more.*|\\D", ""));
      scene.done(scene.clients.ask(ALICE, new Command.Deposit(channel, cents)));
    }
    scene.restart(ALICE);
    scene.world.run(DAY + 2);

    assertThat(warnings)
        .isNotEmpty()
        .allSatisfy(
            warning -> {
              SignedLease held =
                  requireNonNull(
                      requireNonNull(scene.world.host(ALICE).views().lease(warning.subject()))
                          .term());
              assertThat(held.mandates().getFirst().last())
                  .isEqualTo(((LeaseVersion.Active) held.version()).from() + 17 * DAY);
            });
  }

  @Test
  void aFirstEndThatIsShortSignsAShorterMandateAndWarnsItsOwner() {
    scene.world.run(1);
    int channel = scene.channel(ALICE, 2).id();
    long free = requireNonNull(scene.world.host(ALICE).views().channel(channel)).free();
    long rate = requireNonNull(scene.world.genesis.accounts().get(2).profile().offer()).ratePpm();
    long fiveDays = Interest.cents(200 * STAKE, rate, 5 * DAY, Plan.BLOCK_MS);
    scene.done(
        scene.clients.ask(ALICE, new Command.Withdraw(channel, free - 100 * STAKE - fiveDays)));

    open(List.of(2), 100 * STAKE, 22 * DAY);

    long last = held(ALICE).mandates().getFirst().last();
    assertThat(last).isEqualTo(term(ALICE).from() + 5 * DAY);
    scene.done(scene.clients.ask(ALICE, new Command.Deposit(channel, STAKE)));
    scene.world.run(DAY + 2);
    assertThat(held(ALICE).mandates().getFirst().last()).isEqualTo(term(ALICE).from() + 17 * DAY);
    assertThat(scene.world.host(ALICE).events())
        .filteredOn(event -> event.kind() == Event.Kind.MANDATE_SHORT)
        .extracting(Event::amount)
        .containsExactly(last);
    scene.world.run(20 * DAY);
    scene.audit();
  }

  /** Then wakes both ends, and audits. */
  private Status.Lease assertHandedOffBy(long height) {
    Hash lease = lease(3).address();
    scene.world.run(height - scene.world.height());
    assertThat(requireNonNull(scene.world.chain.ledger.lease(lease)).pot()).isNotNull();
    sleep(BOTH, 4 * DAY);
    scene.audit();
    return requireNonNull(scene.world.chain.ledger.lease(lease));
  }

  private Hash open(List<Integer> hubs, long stake, long blocks) {
    return scene
        .done(
            scene.askToOpen(ALICE, new Route(hubs, 0, 0, true), new Amounts(stake, stake), blocks))
        .contract();
  }

  private void sleep(List<Integer> ends, long blocks) {
    ends.forEach(end -> scene.world.host(end).kill());
    scene.world.run(blocks);
    ends.forEach(end -> scene.world.host(end).start());
  }

  private static long interestBy(LeaseVersion.Active term, long height, int hop) {
    return Interest.onHop(term.endingAt(height).earnedBy(height, 2 * STAKE, Plan.BLOCK_MS), hop);
  }

  private long reserveOf(int party) {
    return requireNonNull(lease(party).right()).reserve();
  }

  private LeaseVersion.Active term(int party) {
    return (LeaseVersion.Active) held(party).version();
  }

  private SignedLease held(int party) {
    return requireNonNull(lease(party).term());
  }

  private LeaseView lease(int party) {
    return scene.world.host(party).leases().getFirst();
  }
}
