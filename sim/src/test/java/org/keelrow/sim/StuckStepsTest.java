package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** A margin step finds the path that is left, or its owner hears in time what it waits for. */
class StuckStepsTest {
  private static final int DAY = 24 * WINDOW;

  /** No renewal comes before the call has passed. In this seed owners allow no rise unasked. */
  private final Scene scene = new Scene(11, 40, false, 8 * DAY);

  @Test
  void aHubsHigherRateReachesTheOwnerDuringTheCall() {
    PortfolioScene p = hedge(scene);
    scene.world.plan.hubAccounts().forEach(hub -> scene.reprice(hub, 200_000));

    consentsInTime(p, 200_000);
  }

  @Test
  void soDoesTheDearerPathThatIsLeftAfterAnExit() {
    PortfolioScene p = hedge(scene);
    scene.reprice(SPARE_HUB, 240_000);
    for (int hub : PATH) {
      p.world.host(hub).retire();
      for (int end : List.of(ALICE, BOB)) {
        scene.clients.ask(end, new Command.CloseChannel(scene.channel(end, hub).id(), ""));
      }
    }
    p.world.run(4 * WINDOW);

    consentsInTime(p, 240_000);
  }

  @Test
  void andTheOneThatIsLeftBesideHubsThatAreSilent() {
    PortfolioScene p = hedge(scene);
    scene.reprice(SPARE_HUB, 240_000);
    p.world.wires.gates.add(
        letter -> !(letter.message() instanceof LeaseMessage.Offer && PATH.contains(letter.to())));

    consentsInTime(p, 240_000);
  }

  /** The first try locks most of Alice's only channel, and is declined at its last hop. */
  @Test
  void aStepWaitsForItsFailedLeaseToFreeTheChannel() {
    var tight = new Scene(1, 40, true, 8 * DAY);
    for (int hub : List.of(PATH.getLast(), SPARE_HUB)) {
      tight.clients.ask(ALICE, new Command.CloseChannel(tight.channel(ALICE, hub).id(), ""));
    }
    int between = tight.channel(PATH.getFirst(), PATH.getLast()).id();
    PATH.forEach(
        hub -> tight.done(tight.clients.ask(hub, new Command.Deposit(between, 500_000_00))));
    PortfolioScene p = new PortfolioScene(tight, DAY);
    p.trade(free(p, ALICE, PATH.getFirst()) * 2 / 5 / (PRICE * 3 / 10), PRICE);
    int home = tight.channel(BOB, PATH.getLast()).id();
    tight.done(
        tight.clients.ask(BOB, new Command.Withdraw(home, free(p, BOB, PATH.getLast()) - 100_00)));
    List<LeaseMessage.Offer> offers = new ArrayList<>();
    p.world.wires.readers.add(
        letter -> {
          if (letter.from() == ALICE && letter.message() instanceof LeaseMessage.Offer offer) {
            offers.add(offer);
          }
        });

    // The hub's first proposal to remove the proxy is lost, so its decline comes alone.
    var proposals = new AtomicInteger();
    p.world.wires.gates.add(
        letter ->
            letter.to() != ALICE
                || offers.isEmpty()
                || !(letter.message() instanceof ChannelMessage.Propose)
                || proposals.incrementAndGet() > 1);

    p.curve(PRICE * 84 / 100);
    for (int block = 0; block < 2 * WINDOW; block++) {
      assertThat(p.view(ALICE).blocked()).isEmpty();
      p.world.run(1);
    }
    assertThat(p.paidTo(BOB)).isPositive();
    assertThat(offers.getFirst().terms().channels()).contains(home);
  }

  /** Six hubs give more paths that fail than one step has tries. */
  @Test
  void theNextStepGoesOnFromThePathsThatTheLastOneTried() {
    var params = new Params(Plan.BLOCK_MS, 40, WINDOW, 8 * DAY, Params.AS_MANY_AS_FIT, 1, 500);
    var plan = new Plan(1, Plan.Weather.CALM, params, 2, 6, false, 0, 0, List.of(), List.of());
    var wide = new Scene(new Schedule(plan, null));
    PortfolioScene p = hedge(wide);
    int last = plan.hubAccounts().getLast();
    wide.reprice(last, 240_000);
    for (int hub : plan.hubAccounts()) {
      if (hub != last) {
        wide.lend(hub, true, In.MAX_CENTS, 20_000);
      }
    }

    p.day(PRICE * 84 / 100);

    assertThat(p.paidTo(BOB)).isPositive();
  }

  @Test
  void aTradeThatWaitsIsNotCalledAStep() {
    PortfolioScene p = hedge(scene);
    p.world.host(ALICE).kill();
    p.curve(PRICE * 84 / 100);
    var trade = PortfolioScene.buying("late", 1, PRICE).toBlob();
    var forADay = new Ask.Scope(0, (long) DAY * Plan.BLOCK_MS);
    scene.clients.ask(BOB, new Command.Update(p.address, trade, 0, forADay));
    p.world.run(2 * WINDOW);

    assertThat(p.view(BOB).asks()).hasSize(1);
    assertThat(p.events(BOB, Event.Kind.MARGIN_CALL).getFirst().text())
        .endsWith("no margin step has been asked for");
  }

  private static PortfolioScene hedge(Scene scene) {
    PortfolioScene p = new PortfolioScene(scene, DAY);
    p.trade(30, PRICE);
    return p;
  }

  private static long free(PortfolioScene p, int end, int hub) {
    var channel = requireNonNull(p.world.host(end).views().channel(p.scene.channel(end, hub).id()));
    return Math.min(channel.free(), channel.peerFree());
  }

  private static void consentsInTime(PortfolioScene p, long price) {
    p.curve(PRICE * 84 / 100);
    p.world.run(DAY / 3);

    assertThat(p.events(ALICE, Event.Kind.RATE_CONSENT_NEEDED))
        .extracting(Event::amount)
        .containsExactly(price);
    assertThat(p.events(ALICE, Event.Kind.MARGIN_CALL)).hasSize(1);
    assertThat(requireNonNull(p.view(ALICE).price()).askedPpm()).isEqualTo(price);
    assertThat(p.view(ALICE).blocked()).contains("the hubs ask");
    assertThat(p.view(BOB).blocked()).contains("the hubs ask");

    long since = p.state().since();
    p.scene.done(p.scene.clients.ask(ALICE, new Command.AcceptRate(p.address, price)));
    assertThat(p.world.runUntil(DAY / 4, () -> p.state().since() > since)).isTrue();
    assertThat(requireNonNull(p.view(ALICE).price()).askedPpm()).isZero();
  }
}
