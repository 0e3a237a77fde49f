package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioState;

/**
 * Checks what an honest end of a portfolio asks for, grants and locks with no word from its owner.
 * It compares a message with what its sender has saved, so it needs calm weather.
 */
final class MarginStepAudit {
  private final World world;
  private final Clients clients;
  private final Set<Hash> offered = new HashSet<>();

  MarginStepAudit(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    if (world.plan.weather() == Plan.Weather.CALM) {
      world.wires.gates.addFirst(this::check);
    }
  }

  private boolean check(Wires.Letter letter) {
    int end = letter.from();
    if (letter.message() instanceof LeaseMessage.Offer offer) {
      LeaseTerms lease = offer.terms();
      if (offered.add(lease.address())
          && viewOf(end, lease.contract()) instanceof ContractView view) {
        checkSpares(end, view, lease);
      }
    } else if (letter.message() instanceof ContractMessage message
        && viewOf(end, message.contract()) instanceof ContractView view) {
      switch (message) {
        case ContractMessage.Request request -> checkUnbidden(end, view, request.ask());
        case ContractMessage.Grant grant ->
            theirs(view, grant.id()).ifPresent(ask -> checkUnbidden(end, view, ask));
        case ContractMessage.Deny deny when deny.code() == Refusal.NEEDS_APPROVAL ->
            theirs(view, deny.id()).ifPresent(ask -> checkPersonIsNeeded(letter, view, ask));
        default -> {}
      }
    }
    return true;
  }

  private void checkUnbidden(int end, ContractView view, Ask ask) {
    if (isUnbidden(end, ask.step())
        && operationOf(ask.step()) instanceof PortfolioOperation asked) {
      Check.SIGNED_AS_SEEN.that(
          ask.route().equals(Route.ANY), "%s took the route of %s unasked", world.host(end), ask);
      Check.MARGIN_HELD.that(
          (asked.stakes() == null && asked.payment() == null)
              || ask.basis() < view.version().number()
              || !isWaived(end, view.version(), asked.since()),
          "%s went on to %s unasked, in spite of a waiver",
          world.host(end),
          asked);
    }
  }

  private void checkPersonIsNeeded(Wires.Letter answer, ContractView view, Ask ask) {
    Check.CALLS_MET.that(
        !world.plan.isHonest(answer.to())
            || !isUnbidden(answer.to(), ask.step())
            || ask.stage() != Ask.Stage.WAITING
            || !view.blocked().isEmpty(),
        "%s put %s to its owner, which nobody ordered and nothing blocks",
        world.host(answer.from()),
        ask);
  }

  private void checkSpares(int end, ContractView view, LeaseTerms next) {
    Optional<Step> move =
        view.asks().stream()
            .filter(ask -> ask.stage() == Ask.Stage.GRANTED)
            .map(Ask::step)
            .filter(step -> step.kind() == Step.Kind.MOVE)
            .findFirst();
    if (view.side() == Side.FIRST && move.filter(step -> isUnbidden(end, step)).isPresent()) {
      List<LeaseView> spares =
          view.leases().stream()
              .filter(
                  lease -> !lease.equals(view.version().lease()) && !lease.equals(next.address()))
              .map(lease -> requireNonNull(world.host(end).views().lease(lease)))
              .filter(lease -> lease.term() != null)
              .filter(
                  lease -> lease.verdict() == null || lease.verdict() instanceof Verdict.HandedOff)
              .toList();
      Check.NO_IDLE_STAKE.that(
          spares.isEmpty(),
          "%s began a margin step with its stake still in %s",
          world.host(end),
          spares);
    }
  }

  /** Whether a version, or one that led to it at the same curve, was proposed only as a waiver. */
  private boolean isWaived(int end, ContractVersion version, long curve) {
    if (version.lease().isZero() || PortfolioState.of(version.state()).since() != curve) {
      return false;
    }
    var proposals = world.archive.steps.get(version);
    return (proposals != null
            && proposals.stream()
                .allMatch(steps -> steps.stream().anyMatch(MarginStepAudit::waives)))
        || world.archive.versionsOfContract(version.contract()).stream()
            .filter(base -> base.number() == version.base() && world.archive.hasSigned(end, base))
            .anyMatch(base -> isWaived(end, base, curve));
  }

  private static boolean waives(Step step) {
    return operationOf(step) instanceof PortfolioOperation operation
        && operation.order().kind() == PortfolioOrder.Kind.WAIVING;
  }

  /** Whether it is an operation that this end's owner has neither ordered nor approved. */
  private boolean isUnbidden(int end, Step step) {
    return operationOf(step) != null
        && clients.requests.stream()
            .filter(request -> request.account == end)
            .noneMatch(
                request ->
                    Requests.idOf(end, request.id) == step.id()
                        || (request.command instanceof Command.Decide decide
                            && decide.ask() == step.id()));
  }

  private static Optional<Ask> theirs(ContractView view, long id) {
    return view.asks().stream()
        .filter(ask -> ask.step().by() != view.side() && ask.step().id() == id)
        .findFirst();
  }

  /** Null unless it is an honest end's open portfolio. */
  private @Nullable ContractView viewOf(int end, Hash contract) {
    return world.plan.isHonest(end)
            && world.archive.contracts.containsKey(contract)
            && PortfolioDesks.isOne(world.archive.contracts.get(contract))
            && world.host(end).views().contract(contract) instanceof ContractView view
            && view.isOpened()
        ? view
        : null;
  }

  private static @Nullable PortfolioOperation operationOf(Step step) {
    try {
      return PortfolioOperation.of(step.operation());
    } catch (Malformed | Refused _) {
      return null;
    }
  }
}
