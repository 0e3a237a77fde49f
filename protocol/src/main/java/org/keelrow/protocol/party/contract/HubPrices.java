package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.lease.LeaseDrafts;
import org.keelrow.protocol.party.lease.LeaseRounds;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.rules.Refusal;

/** Keeps what a first end pays for a contract's path within the price that its owner accepted. */
public final class HubPrices {
  private HubPrices() {}

  /** A contract that was stored without a price has accepted that of its lease's held term. */
  public static @Nullable HubPrice of(
      ContractState contract, Function<Hash, @Nullable LeaseState> leases) {
    Hash backing = contract.versions.held.lease();
    if (contract.price != null
        || contract.side != Side.FIRST
        || !contract.leases.contains(backing)) {
      return contract.price;
    }
    LeaseState lease = leases.apply(backing);
    return lease == null ? null : new HubPrice(rateOf(lease), 0);
  }

  /** The most that a path may cost with no new consent. What is paid now may always go on. */
  static long limit(Context c, ContractState contract) {
    HubPrice price = of(contract, c::lease);
    Hash backing = contract.versions.held.lease();
    return Math.max(
        price == null ? 0 : price.acceptedPpm() + c.policy().trading().rateRisePpm(),
        contract.leases.contains(backing) ? rateOf(requireNonNull(c.lease(backing))) : 0);
  }

  /** The owner has asked for a path: at the price that it names, or else at the present rates. */
  static void onAsked(Context c, ContractState contract, Ask.Scope scope) {
    Long named = scope.ratePpm();
    if (named != null && !contract.isOpened()) {
      contract.price = new HubPrice(named, 0);
    } else {
      contract.pricedAt = Math.max(1, scope.pricedAt() > 0 ? scope.pricedAt() : c.height);
    }
  }

  /** The most that this move's path may cost. */
  static long limit(Context c, ContractState contract, Step move) {
    if (!ContractMoves.isOwnersChoice(move)) {
      return limit(c, contract);
    }
    HubPrice named = contract.isOpened() ? null : contract.price;
    return named == null ? Long.MAX_VALUE : named.acceptedPpm();
  }

  /**
   * Whether the hub has raised its rate since the owner asked for this move. It may have done so on
   * seeing the first try, or on a word from the other end.
   */
  static boolean hasRisen(Context c, ContractState contract, Step move, int hub) {
    return contract.pricedAt > 0
        && c.directory.rateRoseAt(hub) > contract.pricedAt
        && ContractMoves.isOwnersChoice(move);
  }

  /** The hubs' published rates, added up. */
  static long published(Context c, List<Integer> hubs) {
    return hubs.stream()
        .map(c.directory::offer)
        .mapToLong(offer -> offer == null ? 0 : offer.ratePpm())
        .sum();
  }

  /**
   * Whether a lease may be renewed at its hubs' present rates. If not, the contract moves or its
   * owner is asked, until the renewal has to be given up.
   */
  public static boolean allowsRenewal(Context c, LeaseState lease, LeaseVersion.Active term) {
    ContractState contract = c.contractOf(lease);
    long asked = published(c, MovePaths.hubsOf(lease));
    boolean allowed = asked <= rateOf(lease) || asked <= limit(c, contract);
    if (!lease.address.equals(contract.versions.held.lease())) {
      return allowed;
    }
    if (allowed) {
      setAsked(c, contract, 0);
      return true;
    }
    long from = LeaseDrafts.renewAt(lease, term);
    long giveUp = c.margins.giveUp(from, term.deadline());
    if (c.height >= giveUp) {
      // The hub that raised its price is then the one to hand the lease off.
      LeaseRounds.decline(
          c, lease, lease.signedNumber + 1L, raiser(c, lease, term), Refusal.RATE_TOO_LOW);
      return false;
    }
    lease.wakeBy(Math.min(giveUp, c.height + Math.max(c.margins.window(), (giveUp - from) / 8)));
    if (ContractMoves.current(contract) == null
        && !(cheapestOther(c, contract) <= limit(c, contract) && ContractMoves.leave(c, lease))) {
      askOwner(c, contract, Math.min(asked, cheapestOther(c, contract)));
    }
    return false;
  }

  /**
   * A move away from the backing lease has failed. Tells the owner if a higher price would help.
   */
  static void onStuck(Context c, ContractState contract) {
    Hash address = contract.versions.held.lease();
    LeaseState backing = contract.leases.contains(address) ? c.lease(address) : null;
    if (backing != null && backing.pot() == null) {
      long limit = limit(c, contract);
      long renewal = published(c, MovePaths.hubsOf(backing));
      boolean renewable = backing.declinedBy == LeaseState.NOBODY;
      if (!renewable || renewal > limit) {
        LongStream.of(cheapestOther(c, contract), renewable ? renewal : Long.MAX_VALUE)
            .filter(price -> price > limit && price < Long.MAX_VALUE)
            .min()
            .ifPresent(price -> askOwner(c, contract, price));
      }
    }
  }

  /** The contract is on a new lease. If its owner chose that, it has accepted the price. */
  static void onMoved(Context c, ContractState contract, boolean chosen) {
    if (contract.side == Side.FIRST) {
      long rate = rateOf(requireNonNull(c.lease(contract.versions.held.lease())));
      HubPrice before = contract.price;
      contract.price = new HubPrice(chosen || before == null ? rate : before.acceptedPpm(), 0);
    }
  }

  /** A pot earns no interest, so there is nothing left to consent to. */
  public static void onHandedOff(Context c, LeaseState lease, ContractState contract) {
    if (contract.price != null && lease.address.equals(contract.versions.held.lease())) {
      setAsked(c, contract, 0);
    }
  }

  public static Reply.Done accept(Context c, Command.AcceptRate accept) {
    ContractState contract = ContractCommands.find(c, accept.contract());
    Refusal.WRONG_STATE.unless(contract.side == Side.FIRST, "the other end pays the hubs");
    Refusal.WRONG_STATE.unless(contract.isOpened(), "the contract is not open yet");
    long asked = contract.price == null ? 0 : contract.price.askedPpm();
    contract.price = new HubPrice(accept.ratePpm(), asked > accept.ratePpm() ? asked : 0);
    c.changed(contract);
    Hash address = contract.versions.held.lease();
    if (contract.leases.contains(address)) {
      LeaseState backing = requireNonNull(c.lease(address));
      c.stirredLeases.add(address);
      if (backing.pot() == null
          && backing.declinedBy > 0
          && backing.declinedBy <= backing.terms.hubs()) {
        ContractMoves.leave(c, backing, backing.partyAt(backing.declinedBy));
      }
    }
    return new Reply.Done(contract.address, c.height, null);
  }

  /** Such as {@code 8.25%}. */
  static String percent(long ratePpm) {
    return BigDecimal.valueOf(ratePpm, 4).stripTrailingZeros().toPlainString() + "%";
  }

  private static void askOwner(Context c, ContractState contract, long price) {
    if (setAsked(c, contract, price)) {
      String text =
          "the hubs ask %s a year, and %s was accepted"
              .formatted(percent(price), percent(requireNonNull(contract.price).acceptedPpm()));
      c.journal.note(Event.Kind.RATE_CONSENT_NEEDED, contract.address, price, text);
    }
  }

  /** Says whether that is news. */
  private static boolean setAsked(Context c, ContractState contract, long asked) {
    HubPrice next = new HubPrice(requireNonNull(of(contract, c::lease)).acceptedPpm(), asked);
    if (next.equals(contract.price)) {
      return false;
    }
    contract.price = next;
    c.contracts.changed(contract);
    return true;
  }

  /** The largest long if there is no other path, or the contract is not to move by itself. */
  private static long cheapestOther(Context c, ContractState contract) {
    return !ContractMoves.mayLeave(c, contract)
        ? Long.MAX_VALUE
        : MovePaths.find(c, contract, contract.stakes)
            .mapToLong(hubs -> published(c, hubs))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** The position of the first hub whose rate has gone up. */
  private static int raiser(Context c, LeaseState lease, LeaseVersion.Active term) {
    return IntStream.rangeClosed(1, lease.terms.hubs())
        .filter(at -> published(c, List.of(lease.partyAt(at))) > term.loans().get(at - 1).ratePpm())
        .findFirst()
        .orElseThrow();
  }

  private static long rateOf(LeaseState lease) {
    LeaseVersion.Active term = lease.active();
    return term == null ? 0 : term.loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum();
  }
}
