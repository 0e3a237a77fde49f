package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripState;

/**
 * Cheats that take time rather than money: they sit on signatures, keep leases from ending, and
 * raise a price once they have won a path. Honest owners consent to some of those prices.
 */
final class Squeezes {
  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final boolean keepsSignatures;
  private final boolean overtakes;
  private final boolean keepsLeases;
  private final boolean reusesIds;

  Squeezes(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = world.dice.fork();
    keepsSignatures = dice.percent(20);
    overtakes = dice.percent(50);
    keepsLeases = dice.percent(20);
    reusesIds = dice.percent(20);
  }

  void schedule() {
    if (dice.percent(50)) {
      world.clock.every(2 * Clock.BLOCK, this::consent);
    }
    if (world.plan.cheats().isEmpty()) {
      return;
    }
    world.wires.gates.add(this::passes);
    for (int cheat : world.plan.cheats()) {
      if (world.plan.isHub(cheat) && dice.percent(25)) {
        publish(cheat, 0);
        world.clock.at(
            dice.between(3, world.plan.blocks() / 2) * Clock.BLOCK, () -> publish(cheat, 250_000));
      } else if (!world.plan.isHub(cheat) && (keepsLeases || reusesIds)) {
        long from = dice.between(3, 2L * world.window());
        for (int i = 0; i < 5; i++) {
          world.clock.at((from + i) * Clock.BLOCK, () -> forceMoves(world.host(cheat)));
        }
      }
    }
  }

  private boolean passes(Wires.Letter letter) {
    if (world.plan.isHonest(letter.from()) == world.plan.isHonest(letter.to()) || !isActive()) {
      return true;
    }
    return switch (letter.message()) {
      case ContractMessage.Propose(_, var proposal) when world.plan.isHonest(letter.from()) ->
          letsIn(letter, proposal);
      case LeaseMessage.Offer offer when offer.draft() instanceof LeaseVersion.Closed ->
          !keepsLeases;
      case LeaseMessage.Releasing _ -> !keepsLeases;
      default -> true;
    };
  }

  private boolean letsIn(Wires.Letter letter, Proposal<ContractVersion, Step> proposal) {
    for (Step step : proposal.changes()) {
      if (reusesIds && step.isPathOnly() && step.by() == Side.SECOND) {
        overtake(letter, proposal.version(), step);
        return false;
      }
    }
    // Most opens go through, so that there is something to settle.
    boolean keeps = keepsSignatures && (proposal.version().base() > 0 || dice.percent(30));
    if (keeps && overtakes && proposal.version().base() > 0 && dice.percent(20)) {
      overtake(letter, proposal.version(), null);
    }
    return !keeps;
  }

  /** Crosses a proposal with a higher one: empty, or a harmless update under the move's id. */
  private void overtake(Wires.Letter letter, ContractVersion crossed, @Nullable Step move) {
    ContractView contract =
        requireNonNull(world.host(letter.from()).views().contract(crossed.contract()));
    ContractVersion held = contract.version();
    if (!contract.isOpened() || held.number() != crossed.base()) {
      return;
    }
    Blob state = held.state();
    List<Step> steps = List.of();
    if (move != null && !PortfolioDesks.isOne(contract.terms())) {
      Blob operation =
          contract.terms().rules().equals(BalanceRules.NAME)
              ? new BalancePayment(1).toBlob()
              : new ForwardOperation.Mark(StripState.of(state).whole().mark()).toBlob();
      try {
        state =
            StandardRules.BOOK
                .named(contract.terms().rules())
                .apply(contract.terms().params(), state, move.by(), operation);
      } catch (Refused _) {
        return;
      }
      steps = List.of(new Step(move.by(), move.id(), Step.Kind.APPLY, operation, 0, Hash.ZERO));
    }
    ContractVersion next =
        new ContractVersion(
            held.contract(), crossed.number() + 1, held.number(), held.lease(), false, 0, state);
    Signature signature = Stamps.keyOf(letter.to()).sign(next.digest(world.network.id()));
    Message message = new ContractMessage.Propose(0, new Proposal<>(next, steps, signature));
    world.archive.note(message);
    world.clock.after(
        20, () -> world.wires.deliver(new Wires.Letter(letter.to(), letter.from(), message)));
  }

  private void forceMoves(Host cheat) {
    cheat.contracts().stream()
        .filter(contract -> contract.phase() == ContractView.Phase.LIVE)
        .limit(2)
        .forEach(
            each -> clients.ask(cheat.account, new Command.Reroute(each.address(), Route.ANY)));
  }

  private boolean consent() {
    for (Host host : world.honest()) {
      if (!world.plan.isHub(host.account)) {
        for (ContractView contract : host.contracts()) {
          if (contract.needsRateConsent() && dice.percent(50)) {
            long asked = requireNonNull(contract.price()).askedPpm();
            clients.ask(host.account, new Command.AcceptRate(contract.address(), asked));
          }
        }
      }
    }
    return isActive();
  }

  private void publish(int hub, long ratePpm) {
    Profile.Offer offer = new Profile.Offer(ratePpm, 1, In.MAX_CENTS);
    Profile profile = new Profile(world.plan.nameOf(hub), "simulated:1", Hash.ZERO, offer);
    clients.ask(hub, new Command.Publish(profile));
  }

  private boolean isActive() {
    return world.clock.now() < world.plan.blocks() * Clock.BLOCK;
  }
}
