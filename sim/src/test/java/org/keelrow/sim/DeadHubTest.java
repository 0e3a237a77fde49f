package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Opens go round a hub that has died, without waiting for their leases to expire. */
class DeadHubTest {
  private static final int SOON = 4;

  private final Scene scene =
      new Scene(1, false, new Params(Plan.BLOCK_MS, 40, 30, 960, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private final int cheapest = hubsOf(scene.done(open(Route.ANY))).getFirst();

  @Test
  void theFirstOpensFindThatOutInBlocksAndLaterOnesDoNotWait() {
    world.run(100);
    world.host(cheapest).kill();
    List<Clients.Request> first = Stream.generate(() -> open(Route.ANY)).limit(200).toList();
    world.run(2 * SOON);
    assertThat(first)
        .allMatch(Clients.Request::isDone)
        .noneMatch(open -> hubsOf(open).contains(cheapest));
    Clients.Request later = open(Route.ANY);
    world.run(1);
    assertThat(later.isDone()).isTrue();
  }

  @Test
  void anOpenThatIsHeldToItsPriceHearsAsSoonWhatTheWayRoundCosts() {
    long price = requireNonNull(world.chain.directory.offer(cheapest)).ratePpm() - 1;
    Profile listed = requireNonNull(world.chain.directory.listing(cheapest)).profile();
    var offer = new Profile.Offer(price, 1, In.MAX_CENTS);
    scene.done(
        scene.clients.ask(
            cheapest,
            new Command.Publish(
                new Profile(listed.name(), listed.address(), listed.node(), offer))));
    world.host(cheapest).kill();
    var terms = new BalanceTerms(new Amounts(STAKE / 100, STAKE / 100), world.height() + 400);
    var held =
        new Command.Open(
            Scene.BOB,
            BalanceRules.NAME,
            terms.toBlob(),
            "",
            Route.ANY,
            Ask.Scope.USUAL.heldToQuote(price));

    for (int blocks : List.of(2 * SOON, 1)) {
      Clients.Request open = scene.clients.ask(ALICE, held);
      long asked = world.height();
      Reply.Failed failed = (Reply.Failed) requireNonNull(scene.ended(open).outcome);
      assertThat(world.height() - asked).isLessThanOrEqualTo(blocks);
      assertThat(failed.code()).isEqualTo(Refusal.RATE_TOO_LOW);
      assertThat(failed.detail()).contains("does not answer");
    }
  }

  @Test
  void anOpenThatNamesNoPriceTakesTheWayRoundOnlyOnceAQuoteWould() {
    world.host(cheapest).kill();
    Amounts stakes = new Amounts(STAKE / 100, STAKE / 100);
    assertThat(scene.ended(scene.askToOpen(ALICE, Route.ANY, stakes, 400)).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(Refusal.RATE_TOO_LOW));
    assertThat(hubsOf(scene.done(scene.askToOpen(ALICE, Route.ANY, stakes, 400))))
        .doesNotContain(cheapest);
  }

  @Test
  void aHubThatIsBackIsUsedAgain() {
    world.host(cheapest).kill();
    scene.done(open(Route.ANY));
    world.host(cheapest).start();
    world.run(SOON);
    assertThat(hubsOf(scene.done(open(Route.ANY)))).contains(cheapest);
    scene.audit();
  }

  @Test
  void aHubThatOnlyTheFirstEndCannotReachIsStillUsedIfNoOtherAnswers() {
    world.wires.gates.add(letter -> !(letter.message() instanceof CreditMessage.Ping));
    for (int tries = 0; tries < 5; tries++) {
      world.run(SOON);
      scene.done(open(Route.ANY));
    }
  }

  @Test
  void anOpenThatNamesTheHubWaitsForIt() {
    world.host(cheapest).kill();
    Clients.Request open = open(Route.via(List.of(cheapest)));
    world.run(SOON);
    world.host(cheapest).start();
    scene.done(open);
  }

  @Test
  void anEndThatApprovesAndGoesQuietDoesNotSendOpensWithOthersToADearerHub() {
    stallAnOpenWith(otherHubs().getFirst());
    assertThat(hubsOf(scene.done(open(Route.ANY)))).contains(cheapest);
  }

  @Test
  void butAHubThatStallsOpensWithTwoEndsIsPassedOverForAll() {
    otherHubs().forEach(this::stallAnOpenWith);
    assertThat(hubsOf(scene.done(open(Route.ANY)))).doesNotContain(cheapest);
  }

  private List<Integer> otherHubs() {
    return Stream.of(2, 3, Scene.SPARE_HUB).filter(hub -> hub != cheapest).toList();
  }

  /** That party, as the other end, ignores the lease that comes through the cheapest hub. */
  private void stallAnOpenWith(int end) {
    world.wires.gates.add(
        letter ->
            !(letter.to() == end
                && letter.message() instanceof LeaseMessage.Offer offer
                && offer.terms().parties().contains(cheapest)));
    scene.done(
        scene.askToOpenAtAnyPrice(end, Route.ANY, new Amounts(STAKE / 100, STAKE / 100), 400));
    world.wires.gates.clear();
  }

  private Clients.Request open(Route route) {
    return scene.askToOpenAtAnyPrice(Scene.BOB, route, new Amounts(STAKE / 100, STAKE / 100), 400);
  }

  private List<Integer> hubsOf(Clients.Request open) {
    Hash lease = scene.view(ALICE, open.contract()).version().lease();
    List<Integer> parties =
        requireNonNull(world.host(ALICE).views().lease(lease)).terms().parties();
    return parties.subList(1, parties.size() - 1);
  }
}
