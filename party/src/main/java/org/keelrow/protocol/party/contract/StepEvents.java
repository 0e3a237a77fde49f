package org.keelrow.protocol.party.contract;

import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.contract.UntoldSteps.Untold;
import org.keelrow.protocol.party.core.ShortLived;

/** An event is never taken back, so a step has its own only once its version counts (rule 3). */
final class StepEvents {
  private StepEvents() {}

  /** The events of a complete version's steps. Marks have none. */
  static List<Untold> of(
      ContractContext c,
      ContractState contract,
      ContractVersion version,
      List<Step> steps,
      Blob before,
      boolean opens,
      long signedAt) {
    List<Untold> events = List.of();
    long number = version.number();
    for (Step step : steps) {
      if (ContractRepeats.isMark(c, contract, step)) {
        continue;
      }
      long kept = StepDates.kept(c, contract, number, signedAt);
      events = ShortLived.add(events, of(c, contract, version, step, before, opens).signedAt(kept));
      if (Portfolios.tradeId(c, contract, step) != null) {
        Untold traded = new Untold(number, Event.Kind.TRADED, number, "", step.operation());
        events = ShortLived.add(events, traded.signedAt(kept));
      }
    }
    return events;
  }

  static String howSettled(ContractContext c, ContractState contract, Step step, boolean asked) {
    return (asked ? DueOperations.isDue(c, contract, step) : Contracts.isAtMaturity(step))
        ? "settled at maturity"
        : ContractView.BY_AGREEMENT;
  }

  /** An overtaken open could still stand, so its failure waits for the version that kills it. */
  static void openFailed(ContractContext c, ContractState contract, Reply.Failed why) {
    Untold event =
        new Untold(
            contract.versions.held().number(),
            Event.Kind.CONTRACT_FAILED,
            0,
            why.code() + ": " + why.detail());
    if (contract.overtaken().isEmpty() || contract.isFrozen()) {
      note(c, contract, event);
    } else {
      contract.untold.add(List.of(event));
    }
  }

  /** The same for an ask on an open contract. */
  static void askFailed(ContractContext c, ContractState contract, Step step, String text) {
    Untold event =
        new Untold(contract.versions.held().number(), Event.Kind.ASK_FAILED, step.id(), text);
    if (contract.overtaken(StepId.of(step)) == null) {
      note(c, contract, event);
    } else {
      contract.untold.add(List.of(event));
    }
  }

  /** The held version has the ask's step, so the ask fails only if a freeze kills that version. */
  static void askFailsIfUndone(ContractState contract, Step step, String asked) {
    long held = contract.versions.held().number();
    contract.untold.add(
        List.of(new Untold(held, Event.Kind.ASK_FAILED, step.id(), asked, Blob.EMPTY, true, 0)));
  }

  /** Notes those that count. Of those that a freeze has killed, it notes only the failures. */
  static void tell(ContractContext c, ContractState contract) {
    Status.Contract status = contract.dispute().status();
    long shown = status == null ? -1 : status.shown().number();
    int decided = 0;
    for (Untold next : contract.untold.all()) {
      if (shown >= next.version() || (!contract.isHalted() && contract.isSaved(next.version()))) {
        if (!next.ifUndone()) {
          note(c, contract, next);
        }
      } else if (!contract.isFrozen()) {
        break;
      } else if (next.kind() == Event.Kind.CONTRACT_FAILED
          && contract.standing().lease().isZero()) {
        note(c, contract, next);
      } else if (next.kind() == Event.Kind.ASK_FAILED && !stood(contract, shown, next.amount())) {
        String text = next.ifUndone() ? AskOutcomes.undone(next.text()) : next.text();
        c.book(next.kind(), contract, next.amount(), text);
      }
      decided++;
    }
    contract.untold.dropFirst(decided);
  }

  private static boolean stood(ContractState contract, long version, long ask) {
    return contract.overtaken().stream()
        .filter(signed -> signed.version().number() == version)
        .flatMap(signed -> signed.changes().stream())
        .anyMatch(step -> step.id() == ask);
  }

  static void note(ContractContext c, ContractState contract, Untold event) {
    Event.Kind kind = event.kind();
    if (kind == Event.Kind.CONTRACT_FAILED || kind == Event.Kind.ASK_FAILED) {
      c.book(kind, contract, event.amount(), event.text());
      return;
    }
    boolean traded = kind == Event.Kind.TRADED;
    String text =
        traded && !c.lacksRules(contract)
            ? c.rulesOf(contract).describe(contract.terms.params(), event.before())
            : event.text();
    Former state = event.before().size() == 0 ? null : new Former.State(event.before());
    c.journal.note(
        kind,
        contract.address,
        event.amount(),
        Out.fitted(text, Event.MAX_TEXT),
        traded || kind == Event.Kind.CONTRACT_OPENED ? ContractContext.bookingOf(contract) : null,
        traded ? new Former.Operation(event.before()) : state,
        event.signedAt(),
        event.version() == contract.inFlight.undatedVersion);
  }

  /** The event of a contract whose last lease has paid. */
  static void ended(ContractContext c, ContractState contract) {
    long payout = contract.funding.payout();
    ContractVersion last = contract.standing();
    Former former =
        new Former.Contract(
            contract.terms.rules(),
            followsPrices(c, contract) ? contract.terms.params() : Blob.EMPTY,
            contract.side,
            followsPrices(c, contract) && !last.lease().isZero() ? last.state() : Blob.EMPTY,
            payout
                - contract.funding.stakes().of(contract.side)
                + Portfolios.paid(c, contract, last),
            last.settled() || contract.reason().equals(ContractView.BY_AGREEMENT)
                ? contract.progressedAt()
                : c.height());
    c.journal.note(
        Event.Kind.CONTRACT_ENDED,
        contract.address,
        payout,
        contract.reason(),
        ContractContext.bookingOf(contract),
        former,
        0,
        false);
  }

  /**
   * No report values any other, and a running balance has a step for each payment. One whose rules
   * are missing may be either.
   */
  static boolean followsPrices(ContractContext c, ContractState contract) {
    return c.lacksRules(contract)
        || !c.rulesOf(contract).publishers(contract.terms.params()).isEmpty();
  }

  private static Untold of(
      ContractContext c,
      ContractState contract,
      ContractVersion version,
      Step step,
      Blob before,
      boolean opens) {
    Blob kept = followsPrices(c, contract) ? before : Blob.EMPTY;
    long number = version.number();
    long gain = contract.side.pick(version.gain(), -version.gain());
    return switch (step.kind()) {
      case APPLY -> new Untold(number, Event.Kind.CONTRACT_UPDATED, number, "", kept);
      case MOVE ->
          opens
              ? new Untold(number, Event.Kind.CONTRACT_OPENED, number, "")
              : new Untold(number, Event.Kind.CONTRACT_MOVED, number, "", kept);
      case SETTLE ->
          new Untold(
              number,
              Event.Kind.CONTRACT_SETTLED,
              gain,
              howSettled(c, contract, step, contract.asks.get(StepId.of(step)) != null));
    };
  }
}
