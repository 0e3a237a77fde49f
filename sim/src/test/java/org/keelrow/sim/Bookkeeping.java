package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;

/** Checks what honest parties told their owners against what happened. */
final class Bookkeeping {
  private Bookkeeping() {}

  /** After the cash-out, a party's events add up to its ledger balance and to empty channels. */
  static void checkStatement(World world, Host host) {
    List<Event> events = new ArrayList<>();
    host.views().events(0, events::add);
    Map<Integer, Long> sums = new TreeMap<>();
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      Check.BOOKS_AGREE.that(event.number() == i + 1, "%s has a gap before %s", host, event);
      sums.merge(event.channel(), event.change(), Long::sum);
    }
    sums.merge(Event.LEDGER, -world.chain.balance(host.account).free(), Long::sum);
    Check.BOOKS_AGREE.that(
        sums.values().stream().allMatch(sum -> sum == 0), "%s is off by %s", host, sums);
    checkStakes(host, events);
    checkDates(host, events);
    checkLedgerPayments(host, events);
  }

  /** Each payment that the ledger showed is one event, in its own block. A refusal is none. */
  private static void checkLedgerPayments(Host host, List<Event> events) {
    for (Posting posting : host.postingsAfter(events.getFirst().height())) {
      for (Payment payment : posting.payments()) {
        List<Long> heights =
            events.stream()
                .filter(event -> payment.equals(event.payment()))
                .map(Event::height)
                .toList();
        Check.BOOKS_AGREE.that(
            heights.equals(
                payment.kind() == Payment.Kind.SIGNATURE_REFUSED
                    ? List.of()
                    : List.of(posting.height())),
            "%s booked %s of block %d in %s",
            host,
            payment,
            posting.height(),
            heights);
      }
    }
  }

  /** At the end of every block, the events so far add up to what the ledger then held. */
  private static void checkDates(Host host, List<Event> events) {
    NavigableMap<Long, Long> booked = new TreeMap<>();
    long height = 0;
    long free = 0;
    for (Event event : events) {
      Check.BOOKS_AGREE.that(event.height() >= height, "%s goes back to %s", host, event);
      height = event.height();
      free += event.channel() == Event.LEDGER ? event.change() : 0;
      booked.put(height, free);
    }
    for (Posting posting : host.postingsAfter(0)) {
      Map.Entry<Long, Long> then = booked.floorEntry(posting.height());
      Check.BOOKS_AGREE.that(
          then == null || posting.balance() == null || posting.balance().free() == then.getValue(),
          "%s had booked %s by %s",
          host,
          then,
          posting);
    }
  }

  /**
   * Once all is paid, what a lease returned to an end is its stake and the gain that was booked.
   */
  private static void checkStakes(Host host, List<Event> events) {
    Map<Hash, Long> stakes = new TreeMap<>();
    for (Event event : events) {
      Booking booking = event.booking();
      if (booking != null) {
        long returned =
            switch (event.kind()) {
              case LOCKED -> -event.amount();
              case UNLOCKED, PROXY_PAID, POT_PAID -> event.amount() - booking.gain();
              default -> 0;
            };
        stakes.merge(event.subject(), returned, Long::sum);
      }
    }
    stakes.values().removeIf(sum -> sum == 0);
    Check.BOOKS_AGREE.that(
        stakes.isEmpty(), "%s has booked stakes that are off by %s", host, stakes);
  }

  /** A payment that was reported done is in the final balance once, and a failed one is not. */
  static void checkPayments(World world, Clients clients, ContractTerms terms) {
    if (!terms.rules().equals(BalanceRules.NAME)
        || !world.plan.isHonest(terms.first())
        || !world.plan.isHonest(terms.second())) {
      return;
    }
    Hash address = terms.address();
    long reported = 0;
    for (Clients.Request request : clients.requests) {
      if (request.isDone()
          && request.command instanceof Command.Update update
          && update.contract().equals(address)) {
        long cents = BalancePayment.of(update.operation()).cents();
        reported += request.account == terms.first() ? -cents : cents;
      }
    }
    ContractView view = world.host(terms.first()).views().contract(address);
    long balance =
        view == null || view.version().lease().isZero()
            ? 0
            : BalanceState.of(view.version().state()).gain();
    Check.BOOKS_AGREE.that(
        balance == reported,
        "payments of %d were reported on contract %s, which ended at %d",
        reported,
        address,
        balance);
  }
}
