package org.keelrow.protocol.party.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.party.core.ReservedPlaces;
import org.keelrow.protocol.rules.Refusal;

/**
 * Limits a contract's open asks, and the asks and new leases that a counterparty puts to an end in
 * vain. Each leaves events or a record, and costs its maker nothing if it then withdraws it. A step
 * that {@link Protection} covers has room of its own. Not saved.
 */
final class AskLimits {
  /** So many more in a lease length for each of the end's live contracts, at their most. */
  private static final int PER_CONTRACT = 4;

  private static final Reply.Failed DISPLACED =
      new Reply.Failed(Refusal.STALE, "it gave way to a step that is due; ask again after that");

  private final Allowances allowed;
  private final Map<Integer, Integer> counts = new HashMap<>();
  private final ReservedPlaces forAsks = new ReservedPlaces();
  private final ReservedPlaces forLeases = new ReservedPlaces();
  private long since;
  private int mostContracts;

  AskLimits(Allowances allowed) {
    this.allowed = allowed;
  }

  /** Whether an end may ask for this too. There is one place more for each protective step. */
  boolean hasRoom(ContractContext c, ContractState contract, Step step) {
    return !isFull(contract, step.by())
        || (Protection.covers(c, contract, step)
            && contract.asks.all().stream()
                .filter(ask -> isOpenBy(ask, step.by()))
                .map(Ask::step)
                .noneMatch(
                    other ->
                        other.kind() == step.kind() && other.operation().equals(step.operation())));
  }

  /**
   * Ends this end's newest ask that is not granted, if a step would be one too many. A node of
   * 0.9.0 has no place more, and the step would make that ask stale anyway.
   */
  void makeWay(ContractContext c, ContractState contract) {
    if (isFull(contract, contract.side)) {
      contract.asks.all().reversed().stream()
          .filter(ask -> isOpenBy(ask, contract.side) && ask.stage() != Ask.Stage.GRANTED)
          .filter(ask -> !Protection.covers(c, contract, ask.step()))
          .findFirst()
          .ifPresent(ask -> ContractOutcomes.drop(c, contract, ask.step(), DISPLACED));
    }
  }

  void admitAsk(ContractContext c, ContractState contract, Step step) {
    admit(c, contract, List.of(step), forAsks);
  }

  /** A lease that could back any of these steps. */
  void admitLease(ContractContext c, ContractState contract, List<Step> steps) {
    admit(c, contract, steps, forLeases);
  }

  /**
   * Both ends have signed an ask's step. A change of path alone, or a step that trust approved, may
   * have cost its maker nothing, so it still counts.
   */
  void onSigned(ContractContext c, ContractState contract, Step step) {
    Consent consent = contract.asks.consentTo(StepId.of(step));
    if (step.isPathOnly() || (consent != null && consent.by() == Consent.By.POLICY)) {
      return;
    }
    if (step.by() != contract.side) {
      giveBack(c, contract, forAsks);
    }
    if (step.kind() == Step.Kind.MOVE && contract.side == Side.SECOND) {
      giveBack(c, contract, forLeases);
    }
  }

  private void admit(
      ContractContext c, ContractState contract, List<Step> steps, ReservedPlaces places) {
    if (!contract.isOpened()) {
      return;
    }
    if (c.height() >= since + c.params.lease()) {
      counts.clear();
      since = c.height();
      mostContracts = 0;
    }
    mostContracts = Math.max(mostContracts, c.totals.live());
    Refusal.NO_CAPACITY.unless(
        counts.getOrDefault(contract.peer(), 0)
                < allowed.asksInATerm() + (long) PER_CONTRACT * mostContracts
            || (steps.stream().anyMatch(step -> Protection.covers(c, contract, step))
                && places.take(contract.address.w0(), c.height(), rest(c), ReservedPlaces.AT_ONCE)),
        "too many asks and moves from this counterparty");
    Counts.add(counts, contract.peer(), 1);
  }

  private void giveBack(ContractContext c, ContractState contract, ReservedPlaces places) {
    counts.computeIfPresent(contract.peer(), (_, count) -> count > 1 ? count - 1 : null);
    places.giveBack(contract.address.w0(), rest(c));
  }

  private boolean isFull(ContractState contract, Side side) {
    return contract.asks.all().stream().filter(ask -> isOpenBy(ask, side)).count()
        >= allowed.asksAtOnce();
  }

  private static boolean isOpenBy(Ask ask, Side side) {
    return ask.step().by() == side && ask.stage() != Ask.Stage.REJECTED;
  }

  private static long rest(ContractContext c) {
    return (long) ReservedPlaces.WINDOWS_APART * c.margins.window();
  }
}
