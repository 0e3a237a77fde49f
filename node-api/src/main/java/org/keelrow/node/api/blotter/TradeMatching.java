package org.keelrow.node.api.blotter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Maturity;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.ContractView.Phase;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/**
 * Decides what a blotter's row does next. The buyer offers, and the seller approves an offer that
 * equals its own row and rejects any other, saying what differs. A row has at most one contract
 * under way, so it cannot open twice, and an offer must be dead before an amended one follows it.
 */
record TradeMatching(
    BlockClock clock, long leaseBlocks, IntFunction<String> nameOf, Predicate<String> isRevoked) {
  /** Each side works out the cut-off from its own clock, and perhaps a day apart. */
  static final Duration CUT_OFF_TOLERANCE = Duration.ofHours(12);

  /** While a row stands, the other side can wait to see whether the trade would pay. */
  private static final Duration USUAL_LIFETIME = Duration.ofDays(1);

  private static final int TERMS_FOR_A_FAREWELL = 8;

  /** Starts the reason for a rejection, by which the other blotter knows it. */
  private static final String DIFFERS = "its blotter has ";

  /** Tells the blotter's own withdrawals from a person's. */
  static final String TAKEN_BACK =
      ContractView.WITHDRAWN + ", since its blotter's row has changed or ended";

  private static final String FAILED = "the last try failed: ";

  private static final String TOO_DEAR =
      "; a hub has raised its rate since the import, or the cheaper path has failed. To pay"
          + " more, import it with --accept-rate";

  private static final String REJECTED_BY_HAND =
      "its offer was rejected by hand; to ask for it again, import it with a lifetime"
          + " (--expires-in)";

  /** For an offer that left no contract. */
  static final String REFUSED_HERE = FAILED + "this node did not send it";

  /** The row afterwards, the decisions to make, and whether an offer should be sent. */
  record Move(TradeNote note, List<Command.Once> decisions, boolean offer) {
    static Move to(TradeNote note) {
      return new Move(note, List.of(), false);
    }

    /** The party would refuse an approval while another contract holds the row's id. */
    Move unlessHeldBy(@Nullable Hash rival) {
      return rival != null && note.state() == State.OPENING && !decisions.isEmpty()
          ? to(note.with(State.RETRYING, Hash.ZERO, "its id is in use by contract " + rival))
          : this;
    }
  }

  /** The contracts are those with the row's counterparty and reference, and the row's own. */
  Move next(TradeNote note, List<ContractView> contracts) {
    for (ContractView contract : contracts) {
      if (contract.isOpened() && contract.phase() != Phase.FAILED) {
        return Move.to(opened(note, contract));
      }
    }
    for (ContractView contract : contracts) {
      if (contract.phase() == Phase.OPENING) {
        return underWay(note, contract, contracts);
      }
    }
    if (note.state() == State.CANCELLED) {
      return Move.to(note.with(State.CANCELLED, Hash.ZERO, ""));
    }
    if (contracts.stream().anyMatch(contract -> wasWithdrawnByHand(note, contract))) {
      return Move.to(note.cancelled().with(State.CANCELLED, Hash.ZERO, "it was withdrawn by hand"));
    }
    if (isOver(note.trade())) {
      return Move.to(note.with(State.EXPIRED, Hash.ZERO, "its month ended before it opened"));
    }
    if (hasLapsed(note)) {
      String why =
          hasLostItsToken(note)
              ? "token %s, which entered it, was revoked".formatted(note.consent().token())
              : "it was not matched in time";
      String detail = why + "; to renew it, import it with a lifetime (--expires-in)";
      return Move.to(note.with(State.EXPIRED, Hash.ZERO, detail));
    }
    if (clock.isDisputed()) {
      return Move.to(note.with(State.WAITING, Hash.ZERO, BlockClock.DISPUTED));
    }
    return answer(idle(note, contracts), contracts, true);
  }

  /** Cancels a row whose trade another row stands for. Only its own contract is its business. */
  Move replaced(TradeNote note, List<ContractView> contracts) {
    Move move =
        next(
            note.with(State.CANCELLED, note.contract(), ""),
            contracts.stream().filter(one -> one.address().equals(note.contract())).toList());
    String why = "another row has this trade id, spelt another way";
    return move.note().isOpened()
        ? move
        : new Move(
            note.with(State.CANCELLED, move.note().contract(), why), move.decisions(), false);
  }

  /** A sale that nothing is under way for, once the counterparty is known to have a sale too. */
  TradeNote bothSell(TradeNote note, Trade theirs) {
    return differs(note, Hash.ZERO, String.join("; ", note.trade().differences(theirs, nameOf)));
  }

  /** Whether the seller, by hand or by its blotter, said no to the row's last offer. */
  static boolean wasRejected(TradeNote note) {
    return note.contract().isZero()
        && (note.state() == State.DIFFERS
            || note.detail().startsWith(FAILED + ContractView.REJECTED));
  }

  /** Whether a person said no to this sale's own trade, and has not renewed the row since. */
  static boolean wasRejectedHere(TradeNote note) {
    return note.detail().equals(REJECTED_BY_HAND);
  }

  /** The counterparty's last offer, if it came while the row stood and this end said no to it. */
  static Optional<ContractView> rejectedOffer(TradeNote note, List<ContractView> contracts) {
    return contracts.stream()
        .filter(contract -> contract.side() == Side.SECOND)
        .max(Comparator.comparingLong(ContractView::progressedAt))
        .filter(last -> last.wasRejectedHere() && isOfItsTime(note, last));
  }

  /**
   * A row as an import saves it. A failed offer does not say when it was withdrawn or rejected. So
   * the row names one that still stands, and counts from after any that this end has stopped.
   */
  TradeNote amid(TradeNote note, List<ContractView> contracts) {
    long from = note.pricedAt();
    Hash standing = note.contract();
    for (ContractView offer : contracts) {
      if (offer.wasRejectedHere() ? !note.trade().buying() : wasWithdrawnByHand(note, offer)) {
        from = Math.max(from, offer.progressedAt() + 1);
      } else if ((offer.phase() == Phase.OPENING
              || (offer.phase() == Phase.INVITED && standing.isZero()))
          && differences(note.trade(), offer).isEmpty()) {
        standing = offer.address();
      }
    }
    return note.with(note.state(), standing, note.detail())
        .standing(from, Math.max(note.until(), from + 1));
  }

  /** Whether nothing more can come of a row. One that expired by a wrong clock is not finished. */
  boolean isFinished(TradeNote note) {
    return switch (note.state()) {
      case OPENED, OPENED_DIFFERENTLY -> true;
      case EXPIRED -> isOver(note.trade()) || hasLapsed(note);
      case CANCELLED -> note.contract().isZero();
      default -> false;
    };
  }

  /** The row as entered now, with this lifetime or, for 0, the usual one. */
  TradeNote start(TradeNote note, long lifetimeMs) {
    long ms = lifetimeMs == 0 ? USUAL_LIFETIME.toMillis() : lifetimeMs;
    return note.standing(clock.height(), clock.height() + Math.ceilDiv(ms, clock.blockMs()));
  }

  /** The same for new terms. Unless told to, they stand no longer than the old ones did. */
  TradeNote amend(TradeNote known, TradeNote amended, long lifetimeMs) {
    long earlierMs = (known.until() - known.pricedAt()) * clock.blockMs();
    return start(
        amended, lifetimeMs > 0 ? lifetimeMs : Math.min(earlierMs, USUAL_LIFETIME.toMillis()));
  }

  boolean hasLapsed(TradeNote note) {
    return (note.until() > 0 && clock.height() > note.until()) || hasLostItsToken(note);
  }

  boolean hasLostItsToken(TradeNote note) {
    return note.consent().hasToken() && isRevoked.test(note.consent().token());
  }

  /**
   * Whether it has been owed for long, or its trade has matured, so that no party would take it.
   */
  boolean isTooLate(Farewell owed) {
    return clock.height()
        >= Math.min(owed.since() + TERMS_FOR_A_FAREWELL * leaseBlocks, cutOff(owed.trade()));
  }

  boolean isOver(Trade trade) {
    return !clock.isDisputed() && monthEnd(trade) <= clock.height();
  }

  /** The last height at which a new offer or approval may let the row open. */
  long lastToSign(TradeNote note) {
    return Math.min(note.lastHeight(), monthEnd(note.trade()) - 1);
  }

  /** From then on the other side could know all of the month's values. */
  private long monthEnd(Trade trade) {
    return clock.heightAt(Maturity.endOf(trade.period().first()));
  }

  long cutOff(Trade trade) {
    return clock.cutOffOf(trade.period().first());
  }

  private TradeNote opened(TradeNote note, ContractView contract) {
    List<String> differences = differences(note.trade(), contract);
    if (note.state() == State.CANCELLED) {
      return note.with(
          State.OPENED_DIFFERENTLY, contract.address(), "it opened although it was cancelled");
    }
    return differences.isEmpty()
        ? note.with(State.OPENED, contract.address(), "")
        : note.with(
            State.OPENED_DIFFERENTLY,
            contract.address(),
            "the contract has " + String.join("; ", differences));
  }

  private Move underWay(TradeNote note, ContractView contract, List<ContractView> contracts) {
    Hash address = contract.address();
    if (note.state() == State.CANCELLED) {
      return contract.pending()
          ? Move.to(
              note.with(State.CANCELLED, address, "its last offer is signed, and may still open"))
          : withdraw(note.with(State.CANCELLED, address, ""), contract);
    }
    boolean agreed =
        contract.side() == Side.SECOND
            || contract.asks().stream().allMatch(ask -> ask.stage() == Ask.Stage.GRANTED);
    if (contract.pending()) {
      return Move.to(note.with(State.OPENING, address, ""));
    }
    if (hasLapsed(note) || isOver(note.trade()) || outlasts(contract, note)) {
      return withdraw(waiting(note, address), contract);
    }
    if (!differences(note.trade(), contract).isEmpty()) {
      String detail = "the offer from before it was amended is being withdrawn";
      return withdraw(note.with(State.WAITING, address, detail), contract);
    }
    if (agreed) {
      return Move.to(note.with(State.OPENING, address, ""));
    }
    TradeNote standing =
        hasNews(note) ? note.with(note.state(), address, note.detail()) : waiting(note, address);
    return answer(standing, contracts, false);
  }

  /** The row may not have named the contract yet, if that was offered or approved by hand. */
  boolean wasWithdrawnByHand(TradeNote note, ContractView contract) {
    return contract.reason().equals(ContractView.WITHDRAWN)
        && isOfItsTime(note, contract)
        && differences(note.trade(), contract).isEmpty();
  }

  private static boolean isOfItsTime(TradeNote note, ContractView offer) {
    return offer.address().equals(note.contract()) || offer.progressedAt() >= note.pricedAt();
  }

  /** The party enforces only the ask's own expiry, and does so before it signs. */
  private static boolean outlasts(ContractView contract, TradeNote note) {
    return contract.asks().stream().anyMatch(ask -> ask.expiry() > note.lastHeight());
  }

  /** Withdraws the offers that may cost more than the row now allows. */
  static Stream<Command.Once> tooDear(TradeNote note, List<ContractView> offers) {
    return offers.stream()
        .filter(
            offer ->
                offer.side() == Side.FIRST && offer.phase() == Phase.OPENING && !offer.pending())
        .filter(
            offer ->
                offer.price() == null || offer.price().acceptedPpm() > note.consent().limitPpm())
        .flatMap(offer -> withdraw(note, offer).decisions().stream());
  }

  /** If it is too late for that, the contract opens and the row says so. */
  private static Move withdraw(TradeNote note, ContractView contract) {
    List<Command.Once> withdrawals = new ArrayList<>();
    contract
        .asks()
        .forEach(
            ask ->
                withdrawals.add(
                    new Command.WithdrawAsk(contract.address(), ask.step().id(), TAKEN_BACK)));
    return new Move(note, withdrawals, false);
  }

  /** The row when it has no contract under way, with the reason if one has just failed. */
  private TradeNote idle(TradeNote note, List<ContractView> contracts) {
    ContractView rejected =
        note.trade().buying() ? null : rejectedOffer(note, contracts).orElse(null);
    if (rejected != null) {
      List<String> differences = differences(note.trade(), rejected);
      if (differences.isEmpty()) {
        return note.with(State.RETRYING, Hash.ZERO, REJECTED_BY_HAND);
      } else if (!hasNews(note) && note.contract().isZero()) {
        return differs(note, Hash.ZERO, String.join("; ", differences));
      }
    }
    for (ContractView last : contracts) {
      if (last.address().equals(note.contract()) && differences(note.trade(), last).isEmpty()) {
        if (last.reason().equals(TAKEN_BACK)) {
          // The buyer takes a withdrawn approval for a rejection, and a waiting sale tells it more.
          return waiting(note, Hash.ZERO);
        }
        int told = last.wasRejectedHere() ? -1 : last.reason().indexOf(DIFFERS);
        return told < 0
            ? note.with(
                State.RETRYING,
                Hash.ZERO,
                FAILED
                    + last.reason()
                    + (last.reason().contains(ContractView.TOO_DEAR) ? TOO_DEAR : ""))
            : differs(note, Hash.ZERO, last.reason().substring(told + DIFFERS.length()));
      }
    }
    if (!note.contract().isZero()
        && contracts.stream().noneMatch(last -> last.address().equals(note.contract()))) {
      return note.with(State.RETRYING, Hash.ZERO, REFUSED_HERE);
    }
    return hasNews(note)
        ? note.with(note.state(), Hash.ZERO, note.detail())
        : waiting(note, Hash.ZERO);
  }

  /** Rejects the offers that differ and, if the row is free, takes one that does not. */
  private Move answer(TradeNote note, List<ContractView> contracts, boolean free) {
    List<Command.Once> decisions = new ArrayList<>();
    TradeNote next = note;
    boolean matched = false;
    for (ContractView offer : contracts) {
      if (offer.phase() != Phase.INVITED) {
        continue;
      }
      long ask = offer.asks().getFirst().step().id();
      List<String> differences = differences(note.trade(), offer);
      if (!differences.isEmpty()) {
        decisions.add(
            new Command.Decide(offer.address(), ask, false, objection(note.trade(), offer)));
        next = matched ? next : differs(note, note.contract(), String.join("; ", differences));
      } else if (free && !matched) {
        decisions.add(new Command.Decide(offer.address(), ask, true, "", lastToSign(note)));
        next = note.with(State.OPENING, offer.address(), "");
        matched = true;
      }
    }
    return new Move(next, decisions, free && !matched && note.trade().buying());
  }

  /** What this desk offers for a row. */
  StripTerms terms(Trade trade) {
    return trade.terms(cutOff(trade), leaseBlocks, clock.blockMs());
  }

  /** What differs, worded for the side that made the offer. */
  private String objection(Trade trade, ContractView offer) {
    StripTerms terms = TermsMapping.forwardOf(offer.terms());
    List<String> found =
        terms == null
            ? List.of()
            : Trade.of(terms, offer.side().other(), trade.peer())
                .differences(trade.mirrored(), nameOf);
    String words =
        found.isEmpty()
            ? "no trade with " + String.join("; ", differences(trade, offer))
            : String.join("; ", found);
    return Out.fitted(DIFFERS + words, Command.Decide.MAX_REASON);
  }

  private TradeNote differs(TradeNote note, Hash contract, String differences) {
    return note.with(State.DIFFERS, contract, peerOf(note) + " has " + differences);
  }

  private static boolean hasNews(TradeNote note) {
    return note.state() == State.DIFFERS || note.state() == State.RETRYING;
  }

  TradeNote waiting(TradeNote note, Hash contract) {
    String awaited =
        note.trade().buying() ? "no answer from %s yet" : "%s has not entered it as a purchase yet";
    return note.with(State.WAITING, contract, awaited.formatted(peerOf(note)));
  }

  private String peerOf(TradeNote note) {
    return nameOf.apply(note.trade().peer());
  }

  /** Covers every term, also those that a blotter has no column for. */
  private List<String> differences(Trade trade, ContractView contract) {
    StripTerms strip = TermsMapping.forwardOf(contract.terms());
    if (strip == null) {
      return List.of("terms that are not a forward's");
    }
    ForwardTerms terms = strip.first();
    Trade offered =
        Trade.of(strip, contract.side(), contract.terms().account(contract.side().other()));
    List<String> found = new ArrayList<>(trade.differences(offered, nameOf));
    if (found.isEmpty() && offered.unit() != trade.unit()) {
      found.add("lots of half days");
    }
    if (!terms.dates().equals(PricingDates.weekdaysOf(offered.period().first()))) {
      found.add("pricing dates that are not the month's weekdays");
    }
    if (terms.step() != 1) {
      found.add("a rounding step of " + terms.step() + " cents");
    }
    if (contract.isOpened()) {
      // The estimate of a far height drifts, so an open contract's cut-off is not judged again.
      return found;
    }
    long tolerance = CUT_OFF_TOLERANCE.toMillis() / clock.blockMs();
    for (ForwardTerms month : strip.months()) {
      long usual = clock.cutOffOf(month.dates().month());
      if (Math.abs(month.cutOff() - usual) > tolerance) {
        found.add(
            "a maturity at " + clock.timeOf(month.cutOff()) + ", not three days after the month");
        break;
      }
    }
    if (!Waits.usual(terms.cutOff(), leaseBlocks).equals(terms.waits())) {
      found.add("rules for late values that are not the usual ones of " + ForwardRules.NAME_2);
    }
    if (contract.asks().stream().anyMatch(ask -> ask.step().operation().size() > 0)) {
      found.add("an update that comes with the open");
    }
    return found;
  }
}
