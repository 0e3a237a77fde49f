package org.keelrow.sim;

import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * One run from a seed, in which every limit on a party's room is a handful. The ends' programs and
 * a stranger keep those used up while prices jump, and every margin call must still be met.
 */
final class Crowding {
  private static final int STRANGER = 2;

  /** The stranger's counterparty, which approves its opens and hears of no lease. */
  private static final int DEAF = 3;

  private static final int TRADERS = 4;
  private static final int DAY = 16 * Scene.WINDOW;

  private final Dice dice;
  private final Scene scene;
  private final World world;
  private final List<Integer> path;

  /** A dearer hub that both ends can reach. It is the only way if a hub of the path leaves. */
  private final int spare;

  private final boolean hasASpare;
  private final PortfolioScene p;
  private boolean isOver;
  private int trades;
  private int heard;

  Crowding(long seed, @Nullable Consumer<String> lines) {
    dice = new Dice(seed + 66);
    var params =
        new Params(Plan.BLOCK_MS, 40, Scene.WINDOW, 2 * DAY, Params.AS_MANY_AS_FIT, 1, 500);
    int hubs = dice.oneOf(2, 3, 3, 4);
    scene =
        new Scene(
            new Schedule(
                new Plan(
                    seed,
                    Plan.Weather.CALM,
                    params,
                    TRADERS,
                    hubs,
                    false,
                    0,
                    0,
                    List.of(),
                    List.of()),
                lines));
    world = scene.world;
    path = world.plan.hubAccounts().subList(0, hubs - 1);
    spare = world.plan.hubAccounts().getLast();
    hasASpare = dice.percent(40);
    layOutHubs();
    p = new PortfolioScene(scene, DAY, dice.oneOf(1, 2), path, PortfolioDesks.AMPLE);
  }

  void run() {
    p.trade(dice.oneOf(-1, 1) * dice.oneOf(30, 30, 400), PRICE);
    shrinkLimits();
    for (int end : List.of(ALICE, BOB)) {
      if (dice.percent(75)) {
        offerTrades(end);
      }
    }
    if (dice.percent(85)) {
      tieUpHubs();
    }
    // A lost withdrawal leaves the other end with more open asks than their maker has.
    int lossPercent = dice.oneOf(0, 0, 10);
    world.wires.gates.add(
        letter -> !(letter.message() instanceof ContractMessage.Deny && dice.percent(lossPercent)));
    whileItLasts(2 * Clock.BLOCK, this::consentToRates);
    world.run(dice.between(1, 3 * Scene.WINDOW));

    long price = PRICE;
    for (int day = 0; day < 2; day++) {
      if (dice.percent(30)) {
        troubleAHub(day);
      }
      if (dice.percent(25)) {
        int account = dice.below(world.plan.parties());
        world.clock.after(dice.between(1, DAY / 3 * Clock.BLOCK), () -> scene.restart(account));
      }
      price = price * (100 + dice.oneOf(-1, 1) * dice.between(14, 22)) / 100;
      p.day(price);
      Check.CALLS_MET.that(
          p.state().since() > world.height() - DAY - 1,
          "a call was not met: %s; %s",
          p.view(ALICE).blocked(),
          p.view(BOB).blocked());
    }
    isOver = true;
    world.hosts.forEach(host -> host.overQuota = false);
    p.audit();
  }

  /** Each end keeps its channel with its own hub of the path, and perhaps one with the spare. */
  private void layOutHubs() {
    for (int hub : world.plan.hubAccounts()) {
      for (int end : List.of(ALICE, BOB)) {
        boolean isOwn = hub == (end == ALICE ? path.getFirst() : path.getLast());
        if (!isOwn && !(hub == spare && hasASpare)) {
          scene.clients.ask(end, new Command.CloseChannel(scene.channel(end, hub).id(), ""));
        }
      }
      scene.reprice(hub, hub == spare ? 240_000 : dice.between(10_000, 50_000));
    }
    world.run(2 * Scene.WINDOW);
  }

  private void shrinkLimits() {
    var allowed =
        new Allowances(
            dice.oneOf(1, 2, 4), dice.oneOf(0, 3, 20_000), dice.oneOf(1, 1 << 12, 1 << 16));
    for (Host host : world.hosts) {
      host.allowed = allowed;
      scene.restart(host.account);
    }
    for (int hub : path) {
      world.host(hub).overQuota = dice.percent(15);
      long budget = dice.percent(25) ? 6 * p.state().stakes().total() : In.MAX_CENTS;
      scene.lend(hub, false, budget, dice.oneOf(1, 4, 20_000));
    }
  }

  /** An end's program takes back each place for an ask as soon as it is free. Nobody approves. */
  private void offerTrades(int end) {
    List<Clients.Request> open = new ArrayList<>();
    var forADay = new Ask.Scope(0, (long) DAY * Plan.BLOCK_MS);
    whileItLasts(
        dice.oneOf(1, 4) * Clock.BLOCK / 2,
        () -> {
          open.removeIf(Clients.Request::hasEnded);
          while (open.size() < world.host(end).allowed.asksAtOnce()) {
            Blob trade = PortfolioScene.buying("x" + ++trades, 1, PRICE).toBlob();
            open.add(scene.clients.ask(end, new Command.Update(p.address, trade, 0, forADay)));
          }
        });
  }

  /** The stranger opens contracts through the portfolio's hubs, whose leases never arm. */
  private void tieUpHubs() {
    world.wires.gates.add(
        letter -> isOver || letter.to() != DEAF || !(letter.message() instanceof LeaseMessage));
    List<Integer> stakes = dice.some(List.of(100_00, 1_000_00, 300_000_00, 2_000_000_00));
    whileItLasts(
        dice.oneOf(1, 2, 3) * Clock.BLOCK,
        () -> {
          long stake = dice.pick(stakes);
          Blob terms = new BalanceTerms(new Amounts(stake, stake), world.height() + DAY).toBlob();
          List<Integer> hubs = dice.percent(70) ? path : dice.shuffled(world.plan.hubAccounts());
          var route = new Route(hubs, 0, 0, true);
          scene.clients.ask(STRANGER, new Command.Open(DEAF, BalanceRules.NAME, terms, "", route));
        });
  }

  /** A hub of the path raises its rate, or leaves the market. */
  private void troubleAHub(int day) {
    int hub = dice.pick(path);
    if (hasASpare && dice.percent(60)) {
      scene.lend(hub, true, In.MAX_CENTS, 20_000);
    } else {
      scene.reprice(hub, 60_000 + day * 10_000L);
    }
  }

  /** The first end's owner accepts each price that it is told of, and no other. */
  private void consentToRates() {
    List<Event> asked = p.events(ALICE, Event.Kind.RATE_CONSENT_NEEDED);
    if (asked.size() > heard) {
      heard = asked.size();
      scene.clients.ask(ALICE, new Command.AcceptRate(p.address, asked.getLast().amount()));
    }
  }

  private void whileItLasts(long ticks, Runnable action) {
    world.clock.every(
        ticks,
        () -> {
          if (!isOver) {
            action.run();
          }
          return !isOver;
        });
  }
}
