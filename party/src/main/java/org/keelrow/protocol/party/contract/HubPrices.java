package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Keeps what a first end pays for a contract's path within the price that its owner accepted. Once
 * the contract is open, only a request that names a price changes that, and only when it is done.
 */
final class HubPrices {
  private HubPrices() {}

  /** A contract that was stored without a price has accepted that of its lease's held term. */
  static @Nullable HubPrice of(
      ContractState contract, Function<Hash, @Nullable LeaseFacts> leases) {
    Hash backing = contract.versions.held().lease();
    if (contract.routing.price() != null
        || contract.side != Side.FIRST
        || !contract.funding.has(backing)) {
      return contract.routing.price();
    }
    LeaseFacts lease = leases.apply(backing);
    return lease == null ? null : new HubPrice(lease.ratePpm(), 0);
  }

  /** The most that a path may cost with no new consent. What is paid now may always go on. */
  static long limit(ContractContext c, ContractState contract) {
    HubPrice price = of(contract, c.port::lease);
    LeaseFacts backing = c.backing(contract);
    return Math.max(
        price == null ? 0 : price.acceptedPpm() + c.policy().trading().rateRisePpm(),
        backing == null || backing.isHandedOff() ? 0 : backing.ratePpm());
  }

  /** An open accepts the price of the path that it found, even while it is still unanswered. */
  static long renewalLimit(ContractContext c, ContractState contract, long paidPpm) {
    long limit = limit(c, contract);
    return contract.isOpened()
        ? limit
        : Math.min(limit, paidPpm + c.policy().trading().rateRisePpm());
  }

  /** The owner has asked for a path. An open that names no price takes that of a quote. */
  static void onAsked(ContractContext c, ContractState contract, Step move, Ask.Scope scope) {
    Long named = scope.ratePpm();
    if (contract.isOpened()) {
      if (named != null) {
        contract.asks.namePrice(StepId.of(move), named);
      }
    } else if (named != null) {
      contract.routing.setPrice(new HubPrice(named, 0));
    } else {
      List<Integer> via = requireNonNull(contract.asks.get(StepId.of(move))).route().via();
      List<Integer> hubs =
          via.isEmpty()
              ? MovePaths.best(
                  c, contract, Long.MAX_VALUE, new ContractSteps(c, contract).needsAfter(move))
              : via;
      if (hubs.isEmpty()) {
        contract.routing.acceptRatesOf(c.height());
      } else {
        contract.routing.setPrice(new HubPrice(c.publishedRate(hubs), 0));
      }
    }
  }

  /**
   * An open has no price if it had no path when it was asked for, or if 0.8.0 stored it. It takes
   * that of its first path, provided that no rate is higher than its owner could have seen.
   */
  static void priceLate(
      ContractContext c, ContractState contract, List<Integer> via, Amounts stakes) {
    if (contract.isOpened() || contract.routing.price() != null) {
      return;
    }
    List<Integer> hubs = via.isEmpty() ? MovePaths.best(c, contract, Long.MAX_VALUE, stakes) : via;
    if (!hubs.isEmpty()) {
      long price = c.publishedRate(hubs);
      Refusal.RATE_TOO_LOW.unless(
          c.directory.lastRateRise() <= contract.routing.pricedAt().orElse(Long.MAX_VALUE),
          "a hub has raised its rate since this was asked, and the path now costs %s a year"
              .formatted(percent(price)));
      contract.routing.setPrice(new HubPrice(price, 0));
    }
  }

  /** The most that this move's path may cost. */
  static long limit(ContractContext c, ContractState contract, Step move) {
    if (contract.isOpened()) {
      Long named = contract.asks.priceOf(StepId.of(move));
      return named == null ? limit(c, contract) : named;
    }
    HubPrice named = contract.routing.price();
    return named == null ? Long.MAX_VALUE : named.acceptedPpm();
  }

  /** Refuses a path whose price is over the limit. */
  static void require(long price, long limit) {
    require(price, limit, "");
  }

  /** The same, after some words on why a cheaper path failed. */
  static void require(long price, long limit, String before) {
    if (price > limit) {
      throw Refusal.RATE_TOO_LOW.because(
          before
              + "the hubs ask %s a year, %s %s"
                  .formatted(percent(price), ContractView.TOO_DEAR, percent(limit)));
    }
  }

  static void onAffordable(ContractContext c, ContractState contract) {
    setAsked(c, contract, 0);
  }

  /**
   * The backing lease cannot be renewed at this price, so the contract moves or its owner is asked.
   */
  static void onTooDear(ContractContext c, ContractState contract, Hash lease, long asked) {
    if (ContractMoves.current(contract) == null) {
      long other = cheapestOther(c, contract);
      if (other > limit(c, contract) || !ContractMoves.leave(c, contract, lease)) {
        askOwner(c, contract, Math.min(asked, other));
      }
    }
  }

  /**
   * A move away from the backing lease has failed. Tells the owner if a higher price would help.
   */
  static void onStuck(ContractContext c, ContractState contract) {
    LeaseFacts backing = c.backing(contract);
    if (backing != null && !backing.isHandedOff()) {
      long limit = limit(c, contract);
      long renewal = backing.renewalPpm(c::publishedRate);
      boolean renewable = backing.decline() == null;
      if (!renewable || renewal > limit) {
        LongStream.of(cheapestOther(c, contract), renewable ? renewal : Long.MAX_VALUE)
            .filter(price -> price > limit && price < Long.MAX_VALUE)
            .min()
            .ifPresent(price -> askOwner(c, contract, price));
      }
    }
  }

  /**
   * A margin step has found no hubs. A call cannot wait for the next renewal, so the owner hears
   * now if only dearer paths are left.
   */
  static void onStuck(ContractContext c, ContractState contract, Step step) {
    Amounts stakes;
    try {
      stakes = new ContractSteps(c, contract).needsAfter(step);
    } catch (Refused _) {
      return; // It is outdated, and the next will tell.
    }
    long limit = limit(c, contract);
    long least = MovePaths.price(c, contract, limit, stakes).orElse(0L);
    if (least > limit) {
      askOwner(c, contract, least);
    }
  }

  /** A first end's contract is on a new lease. An open has accepted the price of its path. */
  static void onMoved(ContractContext c, ContractState contract, Step move, boolean open) {
    HubPrice before = contract.routing.price();
    Long accepted = contract.asks.priceOf(StepId.of(move));
    if (accepted == null) {
      accepted =
          open || before == null
              ? c.lease(contract.versions.held().lease()).ratePpm()
              : before.acceptedPpm();
    }
    contract.routing.setPrice(new HubPrice(accepted, 0));
  }

  /** A pot earns no interest, so there is nothing left to consent to. */
  static void onHandedOff(ContractContext c, ContractState contract, Hash lease) {
    if (contract.routing.price() != null && lease.equals(contract.versions.held().lease())) {
      setAsked(c, contract, 0);
    }
    if (!contract.asks.isEmpty()) {
      contract.markReady(); // They may now cost more.
    }
  }

  static void accept(ContractContext c, Command.AcceptRate accept) {
    ContractState contract = ContractCommands.find(c, accept.contract());
    Refusal.WRONG_STATE.unless(contract.side == Side.FIRST, "the other end pays the hubs");
    Refusal.WRONG_STATE.unless(contract.isOpened(), "the contract is not open yet");
    HubPrice before = contract.routing.price();
    long asked = before == null ? 0 : before.askedPpm();
    contract.routing.setPrice(new HubPrice(accept.ratePpm(), asked > accept.ratePpm() ? asked : 0));
    contract.asks.capPrices(accept.ratePpm());
    contract.markReady();
    contract.resize.endPause();
    contract.margining.endPause();
    LeaseFacts backing = c.backing(contract);
    if (backing != null) {
      c.port.send(new ContractToLease.RateAccepted(backing.address()));
      if (!backing.isHandedOff()) {
        backing
            .decliningHub()
            .ifPresent(hub -> ContractMoves.leave(c, contract, backing.address(), hub));
      }
    }
  }

  /** Such as {@code 8.25%}. */
  static String percent(long ratePpm) {
    return BigDecimal.valueOf(ratePpm, 4).stripTrailingZeros().toPlainString() + "%";
  }

  private static void askOwner(ContractContext c, ContractState contract, long price) {
    if (setAsked(c, contract, price)) {
      String text =
          "the hubs ask %s a year, and %s was accepted"
              .formatted(
                  percent(price), percent(requireNonNull(contract.routing.price()).acceptedPpm()));
      c.journal.note(Event.Kind.RATE_CONSENT_NEEDED, contract.address, price, text);
    }
  }

  /** Says whether that is news. */
  private static boolean setAsked(ContractContext c, ContractState contract, long asked) {
    HubPrice next = new HubPrice(requireNonNull(of(contract, c.port::lease)).acceptedPpm(), asked);
    if (next.equals(contract.routing.price())) {
      return false;
    }
    contract.routing.setPrice(next);

    return true;
  }

  /** The largest long if there is no other path, or the contract is not to move by itself. */
  private static long cheapestOther(ContractContext c, ContractState contract) {
    return !ContractMoves.mayLeave(c, contract)
        ? Long.MAX_VALUE
        : MovePaths.price(c, contract, limit(c, contract), contract.funding.stakes())
            .orElse(Long.MAX_VALUE);
  }
}
