package org.keelrow.sim;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;

/**
 * An end of a portfolio asks for operations that the ledger would take and no honest end signs, and
 * proposes them whatever the answer. It also moves back onto a lease that has yet to pay, and
 * settles early at the value of the day.
 */
final class PortfolioCheats {
  private final World world;
  private final Loot loot;
  private final Forgeries forgeries;
  private final Dice dice;
  private final int percent;
  private final List<Integer> moves;

  PortfolioCheats(World world, Loot loot, Forgeries forgeries) {
    this.world = world;
    this.loot = loot;
    this.forgeries = forgeries;
    dice = new Dice(world.plan.seed() + 19);
    percent = dice.oneOf(0, 15, 50);
    moves = dice.some(IntStream.range(0, 8).boxed().toList());
  }

  /** Some second ends also abuse the steps that need no person, whenever the cheats are active. */
  void schedule(BooleanSupplier isActive) {
    Dice choice = new Dice(world.plan.seed() + 23);
    var cheats =
        new MarginStepCheats(
            world, letter -> forgeries.send(letter.from(), letter.to(), letter.message()));
    List<Integer> hubs = List.of(choice.pick(world.plan.hubAccounts()));
    switch (choice.below(4)) {
      case 0 ->
          world.wires.gates.add(
              letter -> !isActive.getAsBoolean() || cheats.namesTheHubs(letter, hubs));
      case 1 ->
          world.wires.gates.add(
              letter -> !isActive.getAsBoolean() || cheats.leavesUnfinished(letter));
      default -> {}
    }
  }

  void onBlock() {
    for (ContractTerms terms : loot.seen.contracts.values()) {
      if (PortfolioDesks.isOne(terms)
          && world.plan.isHonest(terms.first()) != world.plan.isHonest(terms.second())
          && dice.percent(percent)) {
        world.clock.after(dice.between(1, Clock.BLOCK - 1), () -> act(terms));
      }
    }
  }

  private void act(ContractTerms terms) {
    if (!(world.host(terms.account(sideOf(terms).other())).views().contract(terms.address())
            instanceof ContractView victims)
        || !victims.isOpened()
        || victims.version().settled()) {
      return;
    }
    try {
      act(terms, victims.version());
    } catch (Refused | Malformed notEvenTheLedgerWouldTakeIt) {
      world.trace.log("cheats", "find no operation for", terms);
    }
  }

  private void act(ContractTerms terms, ContractVersion base) {
    PortfolioState state = PortfolioState.of(base.state());
    Margin margin =
        PortfolioTerms.of(terms.params())
            .rules()
            .margin(terms.params(), base.state(), world.chain.fixings, world.height());
    Hash other =
        dice.recent(
                loot.seen.leases.values().stream()
                    .filter(lease -> lease.contract().equals(base.contract()))
                    .toList())
            .map(LeaseTerms::address)
            .orElse(base.lease());
    long curve = margin.curve();
    switch (dice.pick(moves)) {
      case 0 -> {
        long since = dice.percent(50) ? state.since() : curve + dice.between(1, 9);
        ask(terms, base, new PortfolioOperation(trade(), since, null, null), null);
      }
      case 1, 2 -> ask(terms, base, new PortfolioOperation(trade(), curve, null, null), null);
      case 3 ->
          ask(
              terms,
              base,
              marginStep(terms, base, base.lease()),
              dice.percent(50) ? base.lease() : null);
      case 4 -> ask(terms, base, marginStep(terms, base, other), other);
      case 5 -> {
        long all = sideOf(terms).pick(state.stakes().second(), -state.stakes().first());
        var payment = new LeasePayment(base.lease(), all);
        ask(
            terms,
            base,
            new PortfolioOperation(PortfolioOrder.MARGIN_STEP, curve, null, payment),
            other);
      }
      case 6 -> {
        Hash onto =
            state.payment() instanceof LeasePayment last && dice.percent(70) ? last.lease() : other;
        propose(terms, base, step(terms, Step.Kind.MOVE, Blob.EMPTY).onto(onto), base.state());
      }
      default -> {
        long id = Requests.idOf("maturity", Hash.ZERO);
        long gain =
            PortfolioTerms.of(terms.params())
                .rules()
                .outcome(terms.params(), base.state(), world.chain.fixings);
        var settle = new Step(sideOf(terms), id, Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO);
        propose(terms, base, settle, base.state());
      }
    }
  }

  /** Often too large for the stakes, or under an id that has been used. */
  private PortfolioOrder trade() {
    long lots = dice.oneOf(-1, 1) * dice.between(1, dice.oneOf(1, 60));
    String id = dice.percent(50) ? "t" + dice.below(3) : "c" + world.clock.now();
    return PortfolioOrder.trading(
        new PortfolioTrade(id, new Lots.Slot(0, 0), 1, lots, CurvePublisher.PRICE));
  }

  private PortfolioOperation marginStep(ContractTerms terms, ContractVersion base, Hash payer) {
    return PortfolioOperation.of(
        PortfolioTerms.of(terms.params())
            .rules()
            .draft(
                terms.params(),
                base.state(),
                PortfolioOrder.MARGIN_STEP.toBlob(),
                payer,
                world.chain.fixings,
                world.height()));
  }

  /** With no lease to go onto, it is an update in place. */
  private void ask(
      ContractTerms terms,
      ContractVersion base,
      PortfolioOperation operation,
      @Nullable Hash onto) {
    Step step = step(terms, onto == null ? Step.Kind.APPLY : Step.Kind.MOVE, operation.toBlob());
    Blob next =
        PortfolioTerms.of(terms.params())
            .rules()
            .apply(terms.params(), base.state(), step.by(), step.operation());
    Ask ask =
        new Ask(step, Route.ANY, world.height() + world.window(), Ask.Stage.SENT, base.number());
    send(terms, new ContractMessage.Request(terms, "", ask));
    world.clock.after(
        dice.between(Clock.BLOCK / 2, dice.oneOf(1, 1, 4) * Clock.BLOCK),
        () -> propose(terms, base, onto == null ? step : step.onto(onto), next));
  }

  private void propose(ContractTerms terms, ContractVersion base, Step step, Blob state) {
    long number = forgeries.nextNumber(loot.seen.versionsOfContract(base.contract()), step.by());
    if (number > base.number()) {
      var version =
          new ContractVersion(
              base.contract(),
              number,
              base.number(),
              step.kind() == Step.Kind.MOVE ? step.lease() : base.lease(),
              step.kind() == Step.Kind.SETTLE,
              step.gain(),
              state);
      var signed =
          new Proposal<>(version, List.of(step), forgeries.sign(terms.account(step.by()), version));
      send(terms, new ContractMessage.Propose(world.height(), signed));
    }
  }

  private Step step(ContractTerms terms, Step.Kind kind, Blob operation) {
    return new Step(sideOf(terms), world.clock.now(), kind, operation, 0, Hash.ZERO);
  }

  private void send(ContractTerms terms, ContractMessage message) {
    forgeries.send(terms.account(sideOf(terms)), terms.account(sideOf(terms).other()), message);
  }

  private Side sideOf(ContractTerms terms) {
    return world.plan.isHonest(terms.first()) ? Side.SECOND : Side.FIRST;
  }
}
