package org.keelrow.drill.audit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.Split;
import org.keelrow.drill.market.Position;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;

/** Holds each end's contracts against what was confirmed. Any thread may use it. */
final class ContractCheck {
  private final Evidence evidence;
  private final Consumer<Finding> found;
  private final Map<Hash, Hash> backing = new ConcurrentHashMap<>();
  private final Set<Hash> namedBySecondEnd = ConcurrentHashMap.newKeySet();
  private final Set<Hash> atSecondEnd = ConcurrentHashMap.newKeySet();

  private final Set<Hash> frozen = ConcurrentHashMap.newKeySet();

  ContractCheck(Evidence evidence, Consumer<Finding> found) {
    this.evidence = evidence;
    this.found = found;
  }

  void check(int party, Contract contract) {
    Hash id = Hash.parse(contract.getId());
    Promise promise = evidence.requests().promise(id);
    ContractState state = contract.getState();
    if (promise == null) {
      if (!state.getLease().isEmpty()) {
        found.accept(
            Finding.of(
                Finding.Kind.WRONG, id, "open at party %d, though no open was confirmed", party));
      }
      return;
    }
    if (party == promise.deal.second()) {
      atSecondEnd.add(id);
      if (!state.getLease().isEmpty()) {
        namedBySecondEnd.add(Hash.parse(state.getLease()));
      }
    } else {
      backing.put(id, state.getLease().isEmpty() ? Hash.ZERO : Hash.parse(state.getLease()));
    }
    checkConfirmed(party, promise, state);
    checkAlive(party, promise, contract);
    if (contract.getPhase() == Contract.Phase.LIVE) {
      checkBacked(party, promise, contract);
    } else if (contract.getPhase() == Contract.Phase.FROZEN && !evidence.misconduct().froze(id)) {
      frozen.add(id);
    }
  }

  /** How many are frozen, although neither end asked for that or cheated. */
  int frozen() {
    return frozen.size();
  }

  /**
   * Once every trader's contracts have been seen. One that was duly deleted is checked by its copy.
   */
  void checkNoneIsMissing(OldRecords old) {
    for (Promise promise : evidence.requests().promises()) {
      boolean atFirst =
          backing.containsKey(promise.id) || checkCopy(old, promise, promise.deal.first());
      boolean atSecond =
          atSecondEnd.contains(promise.id) || checkCopy(old, promise, promise.deal.second());
      if (!atFirst || !atSecond) {
        found.accept(
            Finding.of(Finding.Kind.CONFIRMED_LOST, promise.id, "an end has no record of it"));
      }
    }
  }

  /** Whether the first end's latest version names this lease. */
  boolean isBacking(LeasePapers lease) {
    return lease.address().equals(backing.get(lease.terms().contract()));
  }

  /** Whether either end's does, or any version that was confirmed. */
  boolean isNamed(LeasePapers lease) {
    Promise promise = evidence.requests().promise(lease.terms().contract());
    return isBacking(lease)
        || namedBySecondEnd.contains(lease.address())
        || (promise != null && promise.hasNamed(lease.address().toString()));
  }

  /** Returns whether there is one. */
  private boolean checkCopy(OldRecords old, Promise promise, int party) {
    Contract copy = old.expiredContract(promise, party);
    if (copy != null) {
      check(party, copy);
    }
    return copy != null;
  }

  private void checkConfirmed(int party, Promise promise, ContractState state) {
    Status.Contract claimed = evidence.ledger().contract(promise.id);
    long frozenAt = frozenAt(claimed, promise);
    boolean undone =
        evidence.requests().cheatUndidItsOwnStep(promise, frozenAt, evidence.misconduct());
    if (frozenAt < promise.version && !undone) {
      found.accept(
          Finding.of(
              Finding.Kind.STALE_WON,
              promise.id,
              "frozen at version %d, below the confirmed %d",
              frozenAt,
              promise.version));
    }
    ForwardPosition position = state.getForward();
    if (state.getVersion() < (undone ? frozenAt : promise.version)) {
      found.accept(
          Finding.of(
              Finding.Kind.CONFIRMED_LOST,
              promise.id,
              "party %d holds version %d, below the confirmed %d",
              party,
              state.getVersion(),
              promise.version));
    } else if (!promise.deal.portfolio()
        && !promise.possibleMarks(undone).contains(position.getMark())) {
      found.accept(
          Finding.of(
              Finding.Kind.CONFIRMED_LOST,
              promise.id,
              "party %d has the mark %d in version %d, and not one of %s",
              party,
              position.getMark(),
              state.getVersion(),
              promise.possibleMarks(undone)));
    } else if (promise.settledAt != null
        && !state.getSettled()
        && (claimed == null || claimed.thawed())) {
      found.accept(
          Finding.of(
              Finding.Kind.CONFIRMED_LOST,
              promise.id,
              "party %d does not have the settlement",
              party));
    }
    if (promise.deal.portfolio()) {
      checkTrades(party, promise, state.getPortfolio());
    } else if (!promise
        .possiblePositions(undone)
        .contains(Position.shownAs(promise.deal, position))) {
      found.accept(
          Finding.of(
              Finding.Kind.WRONG,
              promise.id,
              "party %d has a position that nobody asked for",
              party));
    }
  }

  /** Payments only move money out of the cash, so the two add up to what the trades cost. */
  private void checkTrades(int party, Promise promise, Portfolio.State state) {
    PortfolioModel.Book traded = PortfolioModel.Book.after(List.copyOf(promise.trades));
    PortfolioModel.Book held = PortfolioModel.Book.shownAs(state);
    if (!held.equals(traded)) {
      found.accept(
          Finding.of(
              Finding.Kind.CONFIRMED_LOST,
              promise.id,
              "party %d has %s, and its confirmed trades give %s",
              party,
              held,
              traded));
    }
  }

  /** The version that stood in a freeze, unless a later one has been confirmed since its thaw. */
  private static long frozenAt(Status.@Nullable Contract claimed, Promise promise) {
    if (claimed == null || claimed.window() != null) {
      return Long.MAX_VALUE;
    }
    ContractVersion shown = claimed.shown();
    if (claimed.isFrozen()) {
      return shown.number();
    }
    return promise.version < shown.number() ? shown.base() : Long.MAX_VALUE;
  }

  /** A lease may be too large until the move that follows an unwind, but never too small. */
  private void checkBacked(int party, Promise promise, Contract contract) {
    Split signed = contract.getState().getPortfolio().getStakes();
    Amounts needed =
        promise.deal.portfolio()
            ? new Amounts(signed.getFirst(), signed.getSecond())
            : Position.shownAs(promise.deal, contract.getState().getForward()).stakes();
    if (contract.getStakes().getFirst() < needed.first()
        || contract.getStakes().getSecond() < needed.second()) {
      found.accept(
          Finding.of(
              Finding.Kind.WRONG,
              promise.id,
              "party %d has too small a lease for its position",
              party));
    }
  }

  private void checkAlive(int party, Promise promise, Contract contract) {
    List<Long> gains = evidence.possibleGains(promise);
    ContractState state = contract.getState();
    if (gains.isEmpty()) {
      if (contract.getPhase() != Contract.Phase.LIVE && !evidence.misconduct().froze(promise.id)) {
        found.accept(
            Finding.of(
                Finding.Kind.KILLED,
                promise.id,
                "%s at party %d: %s",
                contract.getPhase(),
                party,
                contract.getReason()));
      }
    } else if (state.getSettled() && !gains.contains(state.getGain())) {
      found.accept(
          Finding.of(
              Finding.Kind.WRONG,
              promise.id,
              "settled at a gain of %d, and not one of %s",
              state.getGain(),
              gains));
    }
  }
}
