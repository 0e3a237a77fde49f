package org.keelrow.check.judge;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.check.record.Entry;

/** Every party's events, as all its reads agree on them. */
final class Events {
  private final Map<String, NavigableMap<Long, PartyEvent>> byParty = new HashMap<>();

  Events(History history, Verdict verdict) {
    for (Entry entry : history.entries) {
      if (entry.query() instanceof EventQuery query && entry.answer() instanceof EventPage page) {
        long number = query.getAfter();
        for (PartyEvent event : page.getEventsList()) {
          number++;
          verdict.that(
              Promise.EVENTS,
              event.getNumber() == number,
              query.getParty(),
              "got event",
              event.getNumber(),
              "in place of",
              number);
          PartyEvent earlier = of(query.getParty()).put(event.getNumber(), event);
          verdict.that(
              Promise.EVENTS,
              earlier == null || earlier.equals(event),
              query.getParty(),
              "read",
              earlier,
              "and then",
              event);
        }
        verdict.that(
            Promise.EVENTS,
            page.getCursor() == number,
            query.getParty(),
            "got the cursor",
            page.getCursor(),
            "after event",
            number);
      }
    }
    for (History.Seen<PartySummary> seen :
        history.closing(history.summaries, History.Seen::party)) {
      NavigableMap<Long, PartyEvent> events = of(seen.party());
      long last = seen.value().getLastEvent();
      verdict.that(
          Promise.EVENTS,
          events.size() == last && events.tailMap(last, false).isEmpty(),
          seen.party(),
          "read",
          events.size(),
          "events of",
          last);
    }
    byParty.forEach((party, events) -> once(party, events.values(), verdict));
  }

  NavigableMap<Long, PartyEvent> of(String party) {
    return byParty.computeIfAbsent(party, _ -> new TreeMap<>());
  }

  /** What can happen only once to a thing has one event, however often the node restarts. */
  private static void once(String party, Collection<PartyEvent> events, Verdict verdict) {
    Set<List<Object>> happened = new HashSet<>();
    for (PartyEvent event : events) {
      switch (event.getKind()) {
        case CONTRACT_OPENED,
            CONTRACT_SETTLED,
            CONTRACT_ENDED,
            CONTRACT_FAILED,
            POT_PAID,
            CHANNEL_CLOSED,
            LOCKED,
            UNLOCKED,
            PROXY_PAID ->
            verdict.that(
                Promise.EVENTS,
                happened.add(List.of(event.getKind(), event.getSubject(), event.getChannel())),
                party,
                "was told twice of",
                event);
        // Each month of a strip can wait, and has a long-stop of its own.
        case MATURITY_DELAYED ->
            verdict.that(
                Promise.EVENTS,
                happened.add(List.of(event.getKind(), event.getSubject(), event.getAmount())),
                party,
                "was told twice of",
                event);
        default -> {}
      }
    }
  }
}
