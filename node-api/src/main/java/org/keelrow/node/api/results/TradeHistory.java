package org.keelrow.node.api.results;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.api.books.EventRange;
import org.keelrow.node.api.books.ViewMapping;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.StripRules;

/**
 * A party's forwards and portfolios from some height on. It reads each record once, and again only
 * after an event about it. Earlier positions come from the events since that height. One thread
 * uses it at a time, and it is of no more use once a method has thrown.
 */
final class TradeHistory {
  private static final int PORTFOLIO_BYTES = 800;

  final Months months;

  /** The only heights that its trades can be asked about. */
  final DayEnds ends;

  /** The height at which it read every record. */
  final long madeAt;

  private final Fixings fixings;
  private final ReportRoom.Kept size;
  private final Map<Hash, Trade> trades = new LinkedHashMap<>();

  private final Map<Hash, HeldPortfolio> portfolios = new LinkedHashMap<>();

  /** These can change with no event, as by a freeze or a step that comes to nothing. */
  private final Set<Hash> undecided = new HashSet<>();

  /** The events after the first of these, up to and with the second, have been read. */
  private long unread;

  private long read;

  private long since = Long.MAX_VALUE;
  private long made;

  /**
   * @param lastEvent as it was before this call
   */
  TradeHistory(Views views, long lastEvent, Fixings fixings, DayEnds ends, ReportRoom.Claim claim) {
    this.fixings = fixings;
    this.ends = ends;
    size = new ReportRoom.Kept(claim);
    months = new Months(size);
    madeAt = fixings.height();
    unread = lastEvent;
    read = lastEvent;
    views.contracts(
        Hash.ZERO,
        view -> {
          if (view.phase() != ContractView.Phase.ENDED) {
            take(view);
            weigh(view.address());
          }
          return true;
        });
  }

  Collection<Trade> trades() {
    return trades.values();
  }

  Collection<HeldPortfolio> portfolios() {
    return portfolios.values();
  }

  /** Whether it is a forward or a portfolio, or may be one. */
  boolean isBooked(Trade trade) {
    return !trade.isOther || portfolios.containsKey(trade.address);
  }

  void countFor(ReportRoom.Claim claim) {
    size.countFor(claim);
  }

  /**
   * Takes in all the events from a height on.
   *
   * @param handOver if given, it gets each contract but a portfolio as the earlier events end it.
   *     The history then forgets that one, and so serves no other report.
   */
  void cover(Views views, long lastEvent, long height, @Nullable Consumer<Trade> handOver) {
    Set<Hash> stale = new HashSet<>(undecided);
    new EventRange(read, lastEvent)
        .readOn(
            views,
            event -> {
              if (take(views, event)) {
                stale.add(event.subject());
              }
              weigh(event.subject());
              read = event.number();
              return true;
            });
    for (Hash address : stale) {
      undecided.remove(address);
      tradeOf(address).unbookedSince = Long.MAX_VALUE;
      // One that has ended since those events has another to come.
      if (views.contract(address) instanceof ContractView view
          && (view.phase() != ContractView.Phase.ENDED || !tradeOf(address).isKnown())) {
        take(view);
      }
      weigh(address);
    }
    if (height < since) {
      EventRange earlier = new EventRange(0, unread).from(height, views);
      earlier.read(
          views,
          event -> {
            take(views, event);
            weigh(event.subject());
            if (handOver != null
                && event.kind() == Event.Kind.CONTRACT_ENDED
                && !portfolios.containsKey(event.subject())
                && forget(event.subject()) instanceof Trade over) {
              handOver.accept(over);
            }
            return true;
          });
      unread = earlier.after();
      since = height;
    }
  }

  /** Returns whether the contract's record may have changed. */
  private boolean take(Views views, Event event) {
    switch (event.kind()) {
      case CONTRACT_OPENED -> {
        Trade trade = tradeOf(event.subject());
        trade.openedAt = event.signedAt();
        if (event.orEarlier()) {
          trade.unclearUntil = Math.max(trade.unclearUntil, event.height());
        }
      }
      case CONTRACT_UPDATED, CONTRACT_MOVED -> {
        Trade trade = tradeOf(event.subject());
        if (event.former() instanceof Former.State former) {
          trade.changed(event.number(), event.signedAt(), former.state(), months, ends);
        }
        if (event.former() == null || event.orEarlier()) {
          trade.unclearUntil = Math.max(trade.unclearUntil, event.height());
        }
      }
      case CONTRACT_SETTLED, CONTRACT_DISPUTED, CONTRACT_THAWED -> {}
      case CONTRACT_FAILED -> {
        return trades.containsKey(event.subject());
      }
      case CONTRACT_ENDED -> {
        ended(views, event);
        return false;
      }
      default -> {
        return false;
      }
    }
    return isBooked(tradeOf(event.subject()));
  }

  private void ended(Views views, Event event) {
    Trade trade = tradeOf(event.subject());
    if (event.former() instanceof Former.Contract former
        && event.booking() instanceof Booking booking) {
      trade.reference = booking.reference();
      trade.peer = booking.counterparty();
      trade.isOther = !StripRules.isStripOrForward(former.rules());
      if (!trade.isOther && former.state().size() > 0) {
        trade.closed(former, fixings, months);
      } else if (PortfolioRules.isPortfolio(former.rules()) && former.state().size() > 0) {
        portfolios.put(trade.address, HeldPortfolio.ended(trade, former));
      }
    } else if (views.contract(event.subject()) instanceof ContractView view) {
      take(view, event.height());
    } else {
      trade.unclearUntil = event.height();
    }
  }

  private void take(ContractView view) {
    take(view, fixings.height());
  }

  private void take(ContractView view, long endedBy) {
    ContractTerms terms = view.terms();
    ContractView.Unbooked unbooked = view.unbooked();
    // The events undo only the steps that they have told of.
    Blob state = unbooked == null ? view.version().state() : unbooked.before();
    boolean isForward = StripRules.isStripOrForward(terms.rules());
    boolean isPortfolio = PortfolioRules.isPortfolio(terms.rules());
    if (!isForward && !isPortfolio) {
      tradeOf(view.address()).isOther = true;
      return;
    }
    boolean opened =
        view.isOpened() && view.phase() != ContractView.Phase.FAILED && state.size() > 0;
    if (!opened) {
      forget(view.address());
      portfolios.remove(view.address());
    }
    if (unbooked != null) {
      tradeOf(view.address()).unbookedSince = unbooked.since();
      undecided.add(view.address());
    }
    if (!opened) {
      return;
    }
    Trade trade = tradeOf(view.address());
    trade.isOther = !isForward;
    trade.reference = view.reference();
    trade.peer = terms.account(view.side().other());
    if (isPortfolio) {
      portfolios.put(trade.address, HeldPortfolio.of(trade, view, endedBy));
    } else if (view.version().settled() || view.phase() == ContractView.Phase.ENDED) {
      var former =
          new Former.Contract(
              terms.rules(),
              terms.params(),
              view.side(),
              view.version().state(),
              ViewMapping.valueOf(view, null),
              view.isSettled() ? view.progressedAt() : endedBy);
      trade.closed(former, fixings, months);
    } else {
      trade.holds(terms.params(), view.side(), state, months);
      trade.closeIfMatured(fixings);
    }
    if (view.phase() == ContractView.Phase.DISPUTED) {
      undecided.add(view.address());
    }
  }

  private Trade tradeOf(Hash address) {
    return trades.computeIfAbsent(address, _ -> new Trade(address, made++));
  }

  private void weigh(Hash address) {
    if (trades.get(address) instanceof Trade trade) {
      long bytes = trade.bytes() + (portfolios.containsKey(address) ? PORTFOLIO_BYTES : 0);
      size.add(bytes - trade.counted);
      trade.counted = bytes;
    }
  }

  private @Nullable Trade forget(Hash address) {
    Trade trade = trades.remove(address);
    size.add(trade == null ? 0 : -trade.counted);
    return trade;
  }
}
