package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseTerm;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.check.record.Entry;

/**
 * Checks that no lease is renewed for a contract that has ended. A renewal that was under way has a
 * window to finish. Hubs hear of the end only by the close, so they may extend the lease while a
 * fault keeps that from them. No fault excuses a renewal that the first end signs.
 */
final class Renewals {
  private record Term(String lease, int number, long deadline) {}

  /** The heights from a fault until the network was next seen to be whole. */
  private record Outage(long from, long until) {}

  private record AtEnd(String party, String contract) {}

  private final Map<AtEnd, Long> ended = new HashMap<>();
  private final Map<String, String> contracts = new HashMap<>();
  private final Map<String, String> firstEnds = new HashMap<>();
  private final Set<Term> terms = new HashSet<>();
  private final List<Outage> outages;
  private final long window;

  private Renewals(History history) {
    outages = outagesOf(history);
    window = history.params().getWindowBlocks();
    for (History.Seen<Lease> seen : history.leases) {
      Lease lease = seen.value();
      contracts.put(lease.getId(), lease.getContract());
      terms.add(new Term(lease.getId(), lease.getTerm(), lease.getDeadline()));
      lease.getPathList().forEach(party -> firstEnds.putIfAbsent(lease.getId(), party.getName()));
    }
    for (String lease : contracts.keySet()) {
      for (History.Seen<PartyEvent> seen : history.eventsOf(lease)) {
        LeaseTerm ended = seen.value().getTrade().getEndedTerm();
        terms.add(new Term(lease, ended.getNumber(), ended.getDeadline()));
      }
    }
  }

  static void check(History history, Events events, Verdict verdict) {
    Renewals renewals = new Renewals(history);
    List<String> parties = history.summaries.stream().map(History.Seen::party).distinct().toList();
    parties.forEach(party -> renewals.noteEnds(party, events));
    parties.forEach(party -> renewals.checkParty(party, events, verdict));
  }

  private void noteEnds(String party, Events events) {
    for (PartyEvent event : events.of(party).values()) {
      switch (event.getKind()) {
        case CONTRACT_SETTLED, CONTRACT_ENDED, CONTRACT_FAILED ->
            ended.putIfAbsent(new AtEnd(party, event.getSubject()), event.getHeight());
        default -> {}
      }
    }
  }

  /** Hubs have no contract, so they go by the first end, which may never hear of an extension. */
  private void checkParty(String party, Events events, Verdict verdict) {
    for (PartyEvent event : events.of(party).values()) {
      String lease = event.getSubject();
      if (event.getKind() == PartyEvent.Kind.LEASE_RENEWED && contracts.containsKey(lease)) {
        String contract = contracts.getOrDefault(lease, "");
        Long at = ended.get(new AtEnd(party, contract));
        at = at != null ? at : ended.get(new AtEnd(firstEnds.getOrDefault(lease, ""), contract));
        verdict.that(
            Promise.PRICE,
            at == null || event.getHeight() <= latest(party, event, at),
            party,
            "had a contract end at",
            at,
            "and then",
            event);
      }
    }
  }

  private long latest(String party, PartyEvent renewal, long endedAt) {
    long latest = endedAt + window;
    if (party.equals(firstEnds.get(renewal.getSubject())) && !isAnExtension(renewal)) {
      return latest;
    }
    for (Outage outage : outages) {
      if (outage.from() <= latest && outage.until() >= endedAt) {
        // The first end repeats its close once a window, and then it has the window to finish.
        latest = Math.max(latest, outage.until() + 2 * window);
      }
    }
    return latest;
  }

  /** An extension keeps the number of the term that it replaces. */
  private boolean isAnExtension(PartyEvent renewal) {
    int replaced = renewal.getTrade().getEndedTerm().getNumber();
    return terms.contains(new Term(renewal.getSubject(), replaced, renewal.getAmount()));
  }

  private static List<Outage> outagesOf(History history) {
    List<Outage> outages = new ArrayList<>();
    long height = 0;
    long from = Long.MAX_VALUE;
    long wholeAt = Long.MAX_VALUE;
    for (Entry entry : history.entries) {
      if (entry.call().equals(Entry.FAULT)) {
        from = Math.min(from, height);
        wholeAt = Long.MAX_VALUE;
      } else if (entry.call().equals(Entry.WHOLE) || entry.call().equals(Entry.CLOSING)) {
        wholeAt = Math.min(wholeAt, entry.sent());
      } else if (entry.answer() instanceof PartySummary summary) {
        height = Math.max(height, summary.getHeight());
        if (from <= height && entry.sent() >= wholeAt) {
          outages.add(new Outage(from, height));
          from = Long.MAX_VALUE;
        }
      }
    }
    return outages;
  }
}
