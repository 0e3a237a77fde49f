package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules;

/** Tells a portfolio's owner of its payments, and of each stage of a call that is not met. */
final class MarginEvents {
  /** A close-out is told last, and once, whatever comes to stand after it. */
  private static final long LAST = LeaseVersion.MAX_HEIGHT;

  private MarginEvents() {}

  static void advance(ContractContext c, ContractState contract) {
    ContractVersion standing = contract.standing();
    if (!(Portfolios.rulesOf(c, contract) instanceof MarginRules rules)
        || standing.lease().isZero()
        || contract.phase().isOver()) {
      c.calls.onOver(contract.address, false);
      return;
    }
    long height = standing.settled() ? contract.progressedAt() : c.height();
    Margin margin =
        rules.margin(contract.terms.params(), standing.state(), c.directory.fixings(), height);
    boolean goesOn = !standing.settled() && height < margin.maturity();
    if (goesOn) {
      contract.wakeBy(margin.maturity());
    }
    Margin.Call call = margin.call();
    if (call != null && goesOn && !margin.isClosing()) {
      c.calls.onOpen(contract.address, call, hasAnAgreedStep(contract));
    } else {
      c.calls.onOver(contract.address, call == null);
    }
    if (call == null || !(goesOn || margin.closedOut())) {
      return;
    }
    // Most calls are met within moments, and need nobody's attention.
    long unmet = call.at() + Math.min(c.margins.window(), (call.meetBy() - call.at()) / 4);
    if (height < unmet) {
      contract.wakeBy(unmet);
      return;
    }
    tell(c, contract, call.at(), Event.Kind.MARGIN_CALL, call.meetBy(), words(c, contract, call));
    if (!margin.isClosing()) {
      contract.wakeBy(Math.max(call.meetBy(), height + MarginSteps.tenMinutes(c, contract, rules)));
    } else if (isDecided(contract)) {
      tell(c, contract, call.closingAt(), Event.Kind.CLOSING, call.closingAt(), "");
      if (margin.closedOut()) {
        closedOut(c, contract, rules, margin);
      }
    }
  }

  /**
   * Another state stands, with calls of its own, which may be earlier than those that were told.
   */
  static void onNewState(ContractState contract) {
    long told = contract.margining.toldUpTo();
    if (told != 0 && told != LAST) {
      contract.margining.told(0);
    }
  }

  static void onPaid(ContractContext c, ContractState contract, LeaseToContract.Paid paid) {
    long gain = paid.share() - paid.terms().stakes().of(contract.side);
    if (gain != 0 && Portfolios.isOne(c, contract)) {
      c.book(Event.Kind.MARGIN_PAID, contract, gain, "");
    }
  }

  private static void closedOut(
      ContractContext c, ContractState contract, MarginRules rules, Margin margin) {
    ContractVersion standing = contract.standing();
    long gain = rules.outcome(contract.terms.params(), standing.state(), c.directory.fixings());
    if (!standing.settled() || standing.gain() == gain) {
      String cut =
          gain == margin.value()
              ? ""
              : "the stakes fell short of its value by "
                  + Amounts.dollars(Math.abs(margin.value() - gain));
      tell(c, contract, LAST, Event.Kind.CLOSED_OUT, contract.side.pick(gain, -gain), cut);
    }
  }

  private static boolean hasAnAgreedStep(ContractState contract) {
    return contract.asks.all().stream()
        .anyMatch(ask -> ask.stage() == Ask.Stage.GRANTED && MarginSteps.isOwn(ask.step()));
  }

  /** An event is never taken back, and a top-up that was signed in time can still stand. */
  private static boolean isDecided(ContractState contract) {
    return contract.isFrozen()
        || (!contract.isHalted()
            && contract.isSaved(contract.heldRank())
            && contract.overtaken().isEmpty()
            && !contract.versions.anyPending(step -> !Contracts.isAtMaturity(step)));
  }

  private static void tell(
      ContractContext c,
      ContractState contract,
      long at,
      Event.Kind kind,
      long amount,
      String text) {
    if (at > contract.margining.toldUpTo()) {
      contract.margining.told(at);
      c.book(kind, contract, amount, Out.fitted(text, Event.MAX_TEXT));
    }
  }

  private static String words(ContractContext c, ContractState contract, Margin.Call call) {
    List<String> parts = new ArrayList<>();
    for (Side end : List.of(contract.side, contract.side.other())) {
      if (call.shortfalls().of(end) > 0) {
        parts.add(
            "%s end is short by %s"
                .formatted(
                    end == contract.side ? "this" : "the other",
                    Amounts.dollars(call.shortfalls().of(end))));
      }
    }
    String blocker = MarginSteps.blocker(contract);
    if (blocker.isEmpty()) {
      blocker =
          contract.asks.all().stream()
                  .anyMatch(ask -> MarginSteps.isAmongTheDue(c, contract, ask.step()))
              ? "a step is under way"
              : "no margin step has been asked for";
    }
    return (parts.isEmpty()
            ? "its last step was at a curve 30 days ago"
            : String.join(", and ", parts))
        + "; "
        + blocker;
  }
}
