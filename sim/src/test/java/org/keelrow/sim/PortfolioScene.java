package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.List;
import java.util.Optional;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;

/** One portfolio between Alice and Bob, for scripted tests. */
final class PortfolioScene {
  static final int DAY = Scene.LEASE / 2;
  static final long PRICE = 2_000_00;
  static final long LEAST = 1_000_00;
  static final long AMPLE = 500_000_00;

  final Scene scene;
  final World world;
  final PortfolioTerms terms;
  final Hash address;
  private final List<Integer> path;
  private final int day;
  private final int version;
  private long revision;
  private int trades;

  PortfolioScene() {
    this(new Scene(1), DAY);
  }

  PortfolioScene(Scene scene, int day) {
    this(scene, day, 1);
  }

  PortfolioScene(Scene scene, int day, int version) {
    this(scene, day, version, Scene.PATH, AMPLE);
  }

  PortfolioScene(Scene scene, int day, int version, List<Integer> path, long limit) {
    this.path = path;
    this.version = version;
    this.day = day;
    this.scene = scene;
    world = scene.world;
    terms = termsFrom(world.plan.outsider());
    curve(PRICE);
    Clients.Request open = askToOpen(terms, limit);
    address = open.contract();
    scene.done(approve(BOB, limit));
    scene.done(open);
  }

  PortfolioTerms termsFrom(int publisher) {
    var index = new PortfolioTerms.Index("cape", LotUnit.DAY, PortfolioTerms.USUAL_MARGIN_PPM);
    return new PortfolioTerms(
        publisher,
        List.of(index),
        CurvePublisher.FIRST_MONTH,
        1,
        14 * DAY,
        day,
        PortfolioTerms.USUAL_CUSHION_PPM,
        LEAST,
        1,
        version);
  }

  Clients.Request askToOpen(PortfolioTerms its, long limit) {
    return scene.clients.ask(
        ALICE,
        new Command.Open(
            BOB,
            its.rules().name(),
            its.toBlob(),
            "",
            Route.via(path),
            Ask.Scope.USUAL,
            true,
            limit));
  }

  /** Posts a curve, and runs until all parties have seen it count. */
  void curve(long price) {
    seal(price);
    world.run(terms.correction() + 1);
  }

  void seal(long price) {
    post("cape/F", Curves.dateOf(CurvePublisher.FIRST_MONTH), price, "day/F");
    post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
    world.run(1);
  }

  /** A curve, and the rest of its day. */
  void day(long price) {
    seal(price);
    world.run(day - 1);
  }

  Clients.Request order(int end, PortfolioOrder order) {
    return scene.clients.ask(end, new Command.Update(address, order.toBlob()));
  }

  static PortfolioOrder buying(String id, long lots, long price) {
    return PortfolioOrder.trading(new PortfolioTrade(id, new Lots.Slot(0, 0), 1, lots, price));
  }

  /** Alice buys, or with negative lots sells, and Bob approves. */
  void trade(long lots, long price) {
    agree(ALICE, buying("t" + ++trades, lots, price));
  }

  void agree(int asker, PortfolioOrder order) {
    Clients.Request request = order(asker, order);
    scene.done(approve(ALICE + BOB - asker, 0));
    scene.done(request);
    world.run(2);
  }

  Clients.Request approve(int end, long limit) {
    assertThat(world.runUntil(Scene.WINDOW, () -> waiting(end).isPresent())).isTrue();
    Step step = waiting(end).orElseThrow().step();
    Clients.Request decision =
        scene.clients.ask(
            end, new Command.Decide(address, step.id(), true, "", Long.MAX_VALUE, limit));
    decision.shown = new DealAudit.Shown(step, view(end).version());
    return decision;
  }

  Optional<Ask> waiting(int end) {
    ContractView view = world.host(end).views().contract(address);
    return view == null
        ? Optional.empty()
        : view.asks().stream()
            .filter(ask -> ask.stage() == Ask.Stage.WAITING && ask.step().by() != view.side())
            .findFirst();
  }

  ContractView view(int end) {
    return scene.view(end, address);
  }

  PortfolioState state() {
    return PortfolioState.of(view(ALICE).version().state());
  }

  List<Event> events(int end, Event.Kind kind) {
    return world.host(end).events().stream().filter(event -> event.kind() == kind).toList();
  }

  /** What has reached an end by payments. */
  long paidTo(int end) {
    return events(end, Event.Kind.MARGIN_PAID).stream().mapToLong(Event::amount).sum();
  }

  /** Runs to its last long-stop at most, and audits every account. */
  void audit() {
    int honest = world.plan.isHonest(ALICE) ? ALICE : BOB;
    world.runUntil(terms.longStop() - world.height(), () -> view(honest).leases().isEmpty());
    scene.audit();
  }

  private void post(String index, int date, long value, String unit) {
    world.chain.submitNow(
        world.plan.outsider(), new Item.PostFixing(index, date, ++revision, value, unit, false));
  }
}
