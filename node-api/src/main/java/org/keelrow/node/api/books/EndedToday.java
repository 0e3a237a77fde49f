package org.keelrow.node.api.books;

import java.time.LocalDate;
import java.util.Objects;
import java.util.Set;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * The forwards of one party that have ended today, in UTC. They are found by their events, since an
 * ended contract leaves the live records, and each event is read once.
 */
public final class EndedToday {
  private final Host host;
  private final int account;
  private final Names names;
  private PositionBook sums;
  private LocalDate day = LocalDate.MIN;
  private long read;

  public EndedToday(Host host, int account, Names names) {
    this.host = host;
    this.account = account;
    this.names = names;
    sums = new PositionBook(names);
  }

  /**
   * Adds them to a book, with those that are settled and whose money is still being collected.
   *
   * @param settled those, as their records were read after an event
   */
  synchronized void addTo(PositionBook book, Set<Hash> settled, long afterEvent) {
    Views views = host.views(account);
    long last = host.lastEvent(account);
    LedgerCalendar calendar = LedgerCalendar.of(host);
    LocalDate today = LocalDate.ofEpochDay(calendar.today());
    if (!today.equals(day)) {
      read = new EventRange(0, last).within(today.toString(), "", views, calendar.clock()).after();
      day = today;
      sums = new PositionBook(names);
    }
    new EventRange(read, last)
        .readOn(
            views,
            event -> {
              if (event.kind() == Event.Kind.CONTRACT_ENDED
                  && views.contract(event.subject()) instanceof ContractView view) {
                sums.addClosed(view);
              }
              read = event.number();
              return true;
            });
    book.addClosed(sums);
    new EventRange(afterEvent, read)
        .read(
            views,
            event -> {
              if (event.kind() == Event.Kind.CONTRACT_ENDED) {
                settled.remove(event.subject());
              }
              return true;
            });
    settled.stream().map(views::contract).filter(Objects::nonNull).forEach(book::addClosed);
  }
}
