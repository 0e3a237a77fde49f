package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A first end never pays its hubs more than its owner accepted. */
class HubPriceTest {
  private static final int HUB = PATH.getFirst();
  private static final long BAIT = 10_000;
  private static final long LARGE = 20 * STAKE;
  private static final long DEAR = 250_000;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private Hash contract = Hash.ZERO;

  @BeforeEach
  void openThroughTheCheapestHub() {
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(Policy.DEFAULT)));
    publish(HUB, BAIT);
    publish(PATH.getLast(), 90_000);
    publish(SPARE_HUB, 50_000);
    Amounts stakes = new Amounts(STAKE, STAKE);
    contract = scene.done(scene.askToOpen(ALICE, Route.ANY, stakes, 2 * LEASE)).contract();
    assertThat(hubs()).containsExactly(HUB);
  }

  @Test
  void aDearerRenewalMovesToAPathWithinThePrice() {
    publish(HUB, DEAR);
    publish(SPARE_HUB, BAIT);
    world.run(LEASE);
    assertThat(hubs()).containsExactly(SPARE_HUB);
    assertThat(pricesAsked()).isEmpty();
    assertPaidAtMost(BAIT);
  }

  @Test
  void aRateThatChangesInTheMiddleOfADraftIsNeverOffered() throws InterruptedException {
    openTwentyMore();
    Set<Long> offered = ratesOfferedFromNowOn(_ -> true);
    runATermWhileTheOfferFlips(ALICE, offerAt(DEAR), offerAt(BAIT));
    assertThat(offered).doesNotContain(DEAR);
  }

  @Test
  void aHubWhoseOfferIsWithdrawnInTheMiddleOfARenewalTakesNoLowerRate()
      throws InterruptedException {
    openTwentyMore();
    Set<Long> asked = ratesOfferedFromNowOn(from -> from == ALICE);
    Set<Long> passedOn = ratesOfferedFromNowOn(from -> from == HUB);
    runATermWhileTheOfferFlips(HUB, null, offerAt(DEAR));
    assertThat(asked).contains(BAIT);
    assertThat(passedOn).doesNotContain(BAIT);
  }

  private void openTwentyMore() {
    for (int more = 0; more < 20; more++) {
      scene.done(scene.askToOpen(ALICE, Route.ANY, new Amounts(STAKE / 20, STAKE / 20), 2 * LEASE));
    }
  }

  private Set<Long> ratesOfferedFromNowOn(IntPredicate sender) {
    Set<Long> offered = new HashSet<>();
    world.wires.gates.add(
        letter -> {
          if (sender.test(letter.from())
              && letter.message() instanceof LeaseMessage.Offer offer
              && offer.draft() instanceof LeaseVersion.Active term) {
            term.loans().forEach(loan -> offered.add(loan.ratePpm()));
          }
          return true;
        });
    return offered;
  }

  /** As in a node, where the ledger's feed has a thread of its own. */
  private void runATermWhileTheOfferFlips(
      int reader, Profile.@Nullable Offer one, Profile.Offer other) throws InterruptedException {
    List<Directory> directories = new ArrayList<>();
    world.host(reader).each(process -> directories.add(process.directory));
    Directory directory = directories.getFirst();
    Status.Listing listed = requireNonNull(directory.listing(HUB));
    List<Block> blocks = List.of(relisting(listed, one), relisting(listed, other));
    blocks.forEach(directory::apply);
    Thread feed =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!Thread.interrupted()) {
                    blocks.forEach(directory::apply);
                  }
                });
    try {
      world.run(LEASE);
    } finally {
      feed.interrupt();
      feed.join();
    }
  }

  private static Block relisting(Status.Listing listed, Profile.@Nullable Offer offer) {
    Profile was = listed.profile();
    var profile = new Profile(was.name(), was.address(), was.node(), offer);
    var listing = new Status.Listing(listed.account(), listed.key(), listed.revision(), profile);
    return new Block(0, false, List.of(), List.of(listing));
  }

  private static Profile.Offer offerAt(long ratePpm) {
    return new Profile.Offer(ratePpm, 1, In.MAX_CENTS);
  }

  @Test
  void withoutConsentTheLeaseIsHandedOffAndTheContractGoesOn() {
    publish(HUB, DEAR);
    world.run(LEASE + WINDOW);
    assertThat(pricesAsked()).containsExactly(50_000L);
    assertThat(backing().verdict()).isInstanceOf(Verdict.HandedOff.class);
    assertThat(price()).isEqualTo(new HubPrice(BAIT, 0));
    scene.done(scene.pay(ALICE, contract, 1));
    scene.assertEveryChannelIsOpen();
    assertPaidAtMost(BAIT);
  }

  @Test
  void noConsentIsAwaitedOnceThereIsAnUnjudgedPot() {
    publish(HUB, DEAR);
    assertThat(world.runUntil(LEASE, () -> !pricesAsked().isEmpty())).isTrue();
    assertThat(world.chain.submitNow(HUB, new Item.FastHandOff(backing().terms(), 0))).isNull();
    world.run(3);
    assertThat(price()).isEqualTo(new HubPrice(BAIT, 0));
  }

  @Test
  void consentToTheLowestPriceMovesThere() {
    publish(HUB, DEAR);
    consentTo(50_000);
    assertThat(hubs()).containsExactly(SPARE_HUB);
    assertPaidAtMost(50_000);
  }

  @Test
  void consentToASmallRiseRenewsInPlaceAndSurvivesARestart() {
    publish(HUB, 20_000);
    consentTo(20_000);
    scene.restart(ALICE);
    world.run(LEASE);
    assertThat(hubs()).containsExactly(HUB);
    assertThat(backing().verdict()).isNull();
    assertThat(price()).isEqualTo(new HubPrice(20_000, 0));
    assertPaidAtMost(20_000);
  }

  @Test
  void aHubThatDeclinesCannotPushTheContractOntoADearerPath() {
    scene.done(scene.clients.ask(HUB, new Command.DeclineRenewal(backing().address())));
    consentTo(50_000);
    assertThat(hubs()).containsExactly(SPARE_HUB);
  }

  @Test
  void norCanTheOtherEnd() {
    Clients.Request move = scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY));
    scene.world.run(2);
    long ask = scene.view(ALICE, contract).asks().getFirst().step().id();
    scene.done(scene.clients.ask(ALICE, new Command.Decide(contract, ask, true)));
    assertThat(scene.ended(move).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.RATE_TOO_LOW));
    assertThat(pricesAsked()).isEmpty();
    assertPaidAtMost(BAIT);
  }

  @Test
  void aReRouteThatNamesAPriceMakesItTheAcceptedOneOnceItIsDone() {
    world.host(BOB).kill();
    Clients.Request move = reroute(PATH, 110_000L);
    world.run(1);
    assertThat(price()).isEqualTo(new HubPrice(BAIT, 0));
    scene.restart(ALICE);
    world.host(BOB).start();
    scene.done(move);
    assertThat(hubs()).isEqualTo(PATH);
    assertThat(price()).isEqualTo(new HubPrice(110_000, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLowerRateAcceptedLaterHoldsAReRouteThatIsNotSignedYet(boolean armed) {
    Class<?> lost = armed ? ContractMessage.Propose.class : LeaseMessage.Offer.class;
    world.wires.gates.add(letter -> !lost.isInstance(letter.message()));
    if (armed) {
      // The move waits behind this, with its lease armed.
      scene.pay(ALICE, contract, 1);
      world.run(1);
    }
    Clients.Request move = reroute(PATH, DEAR);
    world.run(1);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, 20_000)));
    world.wires.gates.removeLast();
    assertRefused(move, Refusal.RATE_TOO_LOW);
    assertThat(hubs()).containsExactly(HUB);
    assertThat(price()).isEqualTo(new HubPrice(20_000, 0));
  }

  @Test
  void aReRouteThatWasSignedAlreadyDoesNotUndoALowerRateAcceptedLater() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request move = reroute(PATH, DEAR);
    world.run(1);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, 20_000)));
    scene.restart(ALICE);
    world.wires.gates.removeLast();
    scene.done(move);
    assertThat(price()).isEqualTo(new HubPrice(20_000, 0));
  }

  @Test
  void aReRouteThatFailsRaisesNothing() {
    assertRefused(reroute(PATH, 99_999L), Refusal.RATE_TOO_LOW);
    assertThat(price()).isEqualTo(new HubPrice(BAIT, 0));
    assertRefused(reroute(List.of(SPARE_HUB), null), Refusal.RATE_TOO_LOW);
  }

  @Test
  void eachOfSeveralReRoutesIsHeldToItsOwnPrice() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request earlier = reroute(List.of(HUB), null);
    world.run(1);
    Clients.Request kept = reroute(List.of(SPARE_HUB), null);
    world.run(1);
    Clients.Request later = reroute(PATH, DEAR);
    world.run(1);
    world.wires.gates.removeLast();
    scene.done(earlier);
    assertRefused(kept, Refusal.RATE_TOO_LOW);
    scene.done(later);
  }

  @Test
  void aHandedOffContractGoesBackToHubsOnlyWithinTheAcceptedPrice() {
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(contract)));
    assertRefused(reroute(List.of(HUB), BAIT - 1), Refusal.RATE_TOO_LOW);
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, BAIT - 1)));
    assertRefused(reroute(List.of(HUB), null), Refusal.RATE_TOO_LOW);
    Clients.Request bobs = scene.clients.ask(BOB, new Command.Reroute(contract, Route.ANY));
    world.run(1);
    long ask = scene.view(ALICE, contract).asks().getFirst().step().id();
    scene.done(scene.clients.ask(ALICE, new Command.Decide(contract, ask, true)));
    assertRefused(bobs, Refusal.RATE_TOO_LOW);
    scene.done(reroute(List.of(HUB), BAIT));
  }

  @Test
  void hubsThatSwapRatesAndLeaveTheRenewalUnfinishedGetNoMore() {
    swapRatesOnThePath(true);
    long from = ((LeaseVersion.Active) requireNonNull(backing().term()).version()).from();
    world.wires.gates.add(
        letter ->
            !(letter.message() instanceof LeaseMessage.Offer offer
                && offer.draft() instanceof LeaseVersion.Active));
    world.run(LEASE / 2 + 2);
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(2);
    var closed = (LeaseVersion.Closed) requireNonNull(backing().closed()).version();
    assertThat(closed.interest().stream().mapToLong(Long::longValue).sum())
        .isBetween(1L, Interest.cents(2 * LARGE, 100_000, closed.asOf() - from, Plan.BLOCK_MS));
    assertThat(pricesAsked()).containsExactly(180_000L);
  }

  @Test
  void hubsThatSwapRatesKeepTheContractOnANewLease() {
    swapRatesOnThePath(false);
    Hash before = backing().address();
    world.run(LEASE * 2 / 3);
    assertThat(backing().address()).isNotEqualTo(before);
    assertThat(hubs()).isEqualTo(PATH);
    assertThat(pricesAsked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReRouteDecidesWhetherTheContractStays(boolean stay) {
    Route before = new Route(List.of(HUB), 0, 0, !stay);
    contract =
        scene.done(scene.askToOpen(ALICE, before, new Amounts(STAKE, STAKE), 2 * LEASE)).contract();
    Route after = new Route(List.of(SPARE_HUB), 0, 0, stay);
    scene.done(
        scene.clients.ask(
            ALICE, new Command.Reroute(contract, after, new Ask.Scope(0, 0, 50_000L))));
    scene.restart(ALICE);
    scene.done(scene.clients.ask(SPARE_HUB, new Command.DeclineRenewal(backing().address())));
    world.run(LEASE);
    assertThat(hubs()).containsExactly(stay ? SPARE_HUB : HUB);
  }

  @Test
  void theOtherEndNamesNoPriceAndDoesNotChooseToStay() {
    var priced = new Command.Reroute(contract, Route.ANY, new Ask.Scope(0, 0, DEAR));
    assertRefused(scene.clients.ask(BOB, priced), Refusal.WRONG_STATE);
    var staying = new Command.Reroute(contract, new Route(List.of(), 0, 0, true));
    assertRefused(scene.clients.ask(BOB, staying), Refusal.WRONG_STATE);
  }

  @Test
  void aHubMayComeBackToTheAcceptedPrice() {
    publish(HUB, 0);
    world.run(LEASE * 2 / 3);
    publish(HUB, BAIT);
    world.run(LEASE * 2 / 3);
    assertThat(requireNonNull(backing().term()).version())
        .isInstanceOfSatisfying(
            LeaseVersion.Active.class,
            term -> assertThat(term.loans().getFirst().ratePpm()).isEqualTo(BAIT));
    assertThat(pricesAsked()).isEmpty();
  }

  @Test
  void onlyTheEndThatPaysAcceptsARate() {
    assertThat(scene.ended(scene.clients.ask(BOB, new Command.AcceptRate(contract, 1))).isDone())
        .isFalse();
    assertThat(scene.view(BOB, contract).price()).isNull();
  }

  @Test
  void aHubThatRaisesItsRateOnceAnOpenIsAskedForDoesNotGetIt() {
    Clients.Request open = openWhileHubsRaiseTheirRates(Route.via(List.of(HUB)), HUB);
    assertThat(scene.ended(open).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.RATE_TOO_LOW));
  }

  @Test
  void norDoesTheOpenGoRoundItAtAHigherPrice() {
    assertRefused(openWhileHubsRaiseTheirRates(Route.ANY, HUB, SPARE_HUB), Refusal.RATE_TOO_LOW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitingOpenKeepsItsPriceThroughARestartWhateverTheRatesHaveBeen(boolean cutAgain) {
    boolean[] held = {true};
    world.wires.gates.add(letter -> !(held[0] && letter.from() == ALICE && letter.to() == BOB));
    Clients.Request open = scene.askToOpen(ALICE, Route.ANY, new Amounts(STAKE, STAKE), 2 * LEASE);
    world.run(1);
    publish(HUB, BAIT + 100);
    scene.restart(ALICE);
    if (cutAgain) {
      publish(HUB, BAIT - 100);
    }
    held[0] = false;
    if (cutAgain) {
      contract = scene.done(open).contract();
      assertThat(price()).isEqualTo(new HubPrice(BAIT - 100, 0));
    } else {
      assertRefused(open, Refusal.RATE_TOO_LOW);
    }
  }

  @Test
  void aReRouteThatNamesNoPriceTakesNoDearerPath() {
    Command.Reroute move = new Command.Reroute(contract, Route.ANY);
    assertThat(scene.ended(scene.clients.ask(ALICE, move)).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.RATE_TOO_LOW));
    assertThat(price()).isEqualTo(new HubPrice(BAIT, 0));
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, 60_000)));
    scene.done(scene.clients.ask(ALICE, move));
    assertThat(hubs()).containsExactly(SPARE_HUB);
    assertThat(price()).isEqualTo(new HubPrice(60_000, 0));
  }

  @Test
  void anOpenThatNamesItsPricePaysNoMore() {
    assertThat(scene.ended(openAt(BAIT - 1)).isDone()).isFalse();
    scene.done(openAt(BAIT));
  }

  private Clients.Request reroute(List<Integer> via, @Nullable Long ratePpm) {
    return scene.clients.ask(
        ALICE, new Command.Reroute(contract, Route.via(via), new Ask.Scope(0, 0, ratePpm)));
  }

  private void assertRefused(Clients.Request request, Refusal code) {
    assertThat(scene.ended(request).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(code));
  }

  /** Opens the only contract through two hubs, whose rates then change and keep their sum. */
  private void swapRatesOnThePath(boolean stay) {
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    Route route = new Route(PATH, 0, 0, stay);
    contract =
        scene.done(scene.askToOpen(ALICE, route, new Amounts(LARGE, LARGE), 2 * LEASE)).contract();
    publish(HUB, 90_000);
    publish(PATH.getLast(), BAIT);
  }

  private Clients.Request openAt(long ratePpm) {
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), 2 * LEASE).toBlob();
    Ask.Scope named = new Ask.Scope(0, 0, ratePpm);
    return scene.clients.ask(
        ALICE, new Command.Open(BOB, BalanceRules.NAME, terms, "", Route.ANY, named));
  }

  private Clients.Request openWhileHubsRaiseTheirRates(Route route, int... hubs) {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Grant));
    Clients.Request open = scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 2 * LEASE);
    world.run(1);
    for (int hub : hubs) {
      publish(hub, 80_000);
    }
    world.wires.gates.clear();
    return open;
  }

  private void consentTo(long ratePpm) {
    assertThat(world.runUntil(LEASE, () -> !pricesAsked().isEmpty())).isTrue();
    assertThat(pricesAsked()).containsExactly(ratePpm);
    assertThat(price()).isEqualTo(new HubPrice(BAIT, ratePpm));
    scene.done(scene.clients.ask(ALICE, new Command.AcceptRate(contract, ratePpm)));
    world.run(2);
  }

  private void assertPaidAtMost(long ratePpm) {
    scene.audit();
    long paid = -events().stream().mapToLong(Event::interest).sum();
    // A move pays for two leases during a block or two.
    long most = Interest.fine(2 * STAKE, ratePpm, 2 * LEASE + 4, Plan.BLOCK_MS);
    assertThat(paid).isBetween(1L, most / Interest.FINE_PER_CENT);
  }

  private void publish(int hub, long ratePpm) {
    Profile profile =
        new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offerAt(ratePpm));
    scene.done(scene.clients.ask(hub, new Command.Publish(profile)));
    world.run(1);
  }

  private @Nullable HubPrice price() {
    return scene.view(ALICE, contract).price();
  }

  private LeaseView backing() {
    Hash lease = scene.view(ALICE, contract).version().lease();
    return requireNonNull(world.host(ALICE).views().lease(lease));
  }

  private List<Integer> hubs() {
    LeaseTerms terms = backing().terms();
    return terms.parties().subList(1, terms.hubs() + 1);
  }

  private List<Long> pricesAsked() {
    return events().stream()
        .filter(event -> event.kind() == Event.Kind.RATE_CONSENT_NEEDED)
        .map(Event::amount)
        .toList();
  }

  private List<Event> events() {
    List<Event> all = new ArrayList<>();
    world.host(ALICE).views().events(0, all::add);
    return all;
  }
}
