package org.keelrow.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Predicate;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.books.EventMapping;
import org.keelrow.node.api.books.EventRange;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.IdPrefix;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Page;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.Views;

/** Reads a party's events after a cursor, and waits for new ones. Its methods block. */
record EventFeed(Host host, Names names) {
  private static final int MAX_WAIT_MS = 60_000;
  private static final Duration POLL = Duration.ofMillis(50);

  EventPage page(int account, EventQuery query, ApiCall call) {
    long waitMs = Inputs.range("wait_ms", query.getWaitMs(), 0, MAX_WAIT_MS);
    await(account, Inputs.cents("after", query.getAfter()) + 1, Duration.ofMillis(waitMs), call);
    return call.answerInTurn(() -> read(account, query.getAfter(), query));
  }

  /** Ends only by throwing, which the outlet does once the client is gone. */
  void watch(int account, EventQuery query, Outlet<EventPage> outlet) {
    long cursor = query.getAfter();
    while (true) {
      outlet.awaitReady();
      long known = host.lastEvent(account);
      long after = cursor;
      cursor = outlet.call().inTurn(() -> send(read(account, after, query), outlet));
      while (cursor == after && host.lastEvent(account) == known) {
        outlet.requireOpen();
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
  }

  private static long send(EventPage page, Outlet<EventPage> outlet) {
    if (page.getEventsCount() > 0) {
      outlet.send(page);
    }
    return page.getCursor();
  }

  /** Waits until the event with this number is saved, or the limit. */
  private void await(int account, long number, Duration limit, ApiCall call) {
    long endNanos = System.nanoTime() + limit.toNanos();
    while (host.lastEvent(account) < number && System.nanoTime() - endNanos < 0) {
      call.requireOpen();
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private EventPage read(int account, long cursor, EventQuery query) {
    Views views = host.views(account);
    long height = Inputs.cents("from_height", query.getFromHeight());
    EventRange rest = new EventRange(Inputs.cents("after", cursor), host.lastEvent(account));
    EventRange range = cursor == 0 && height > 0 ? rest.from(height, views) : rest;
    int size = Page.size(query.getPageSize());
    IdPrefix subjects = IdPrefix.of("subject_prefix", query.getSubjectPrefix());
    EventPage.Builder page = EventPage.newBuilder().setCursor(range.after());
    EventMapping mapping = new EventMapping(names, BlockClock.of(host));
    Predicate<Event> visitor =
        new Page(query.getPageSize())
            .visitor(
                Event::number,
                event ->
                    event.height() >= height
                        && subjects.has(event.subject())
                        && (!query.getPaymentsOnly() || event.payment() != null),
                event -> page.addEvents(mapping.show(event)));
    range.readOn(
        views,
        event -> {
          boolean taken = visitor.test(event);
          if (taken) {
            page.setCursor(event.number());
          }
          return taken && page.getEventsCount() < size;
        });
    return page.build();
  }
}
