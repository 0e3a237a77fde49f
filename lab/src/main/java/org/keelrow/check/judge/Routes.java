package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Split;
import org.keelrow.check.record.Entry;

/** Checks that a quote finds no path only while a channel is missing. Every hub always lends. */
final class Routes {
  private final History history;

  /** By its two ends, every reading of a channel. */
  private final Map<Set<String>, List<History.Seen<Channel>>> channels;

  private Routes(History history) {
    this.history = history;
    channels =
        history.channels.stream()
            .collect(
                Collectors.groupingBy(
                    seen -> Set.of(seen.party(), seen.value().getPeer().getName())));
  }

  static void check(History history, Verdict verdict) {
    Routes routes = new Routes(history);
    for (Entry entry : history.entries) {
      if (entry.query() instanceof QuoteQuery query && foundNoPath(entry)) {
        verdict.that(
            Promise.REFUSES,
            !routes.hadAPath(query, entry),
            query,
            "had open channels all the way, and failed at",
            entry.answered(),
            "with",
            entry.text());
      }
    }
  }

  static boolean foundNoPath(Entry entry) {
    return entry.query() instanceof QuoteQuery && entry.text().startsWith("NO_PATH: ");
  }

  private boolean hadAPath(QuoteQuery query, Entry call) {
    long from = heightBefore(query.getParty(), call.sent());
    // A node may apply a block some time before its parties show that height.
    long slack = history.params().getWindowBlocks();
    long until = heightAfter(query.getParty(), call.answered());
    List<String> path = new ArrayList<>(query.getRoute().getViaList());
    if (path.isEmpty()) {
      return history.summaries.stream()
          .filter(seen -> seen.value().hasOffer())
          .map(History.Seen::party)
          .distinct()
          .anyMatch(
              hub ->
                  List.of(query.getParty(), query.getPeer()).stream()
                      .map(end -> between(end, hub))
                      .allMatch(
                          reads -> hasRoom(reads, query) && wasOpen(reads, from, until, slack)));
    }
    path.addFirst(query.getParty());
    path.addLast(query.getPeer());
    return IntStream.range(1, path.size())
        .allMatch(hop -> wasOpen(between(path.get(hop - 1), path.get(hop)), from, until, slack));
  }

  private List<History.Seen<Channel>> between(String one, String other) {
    return channels.getOrDefault(Set.of(one, other), List.of());
  }

  /** A closing channel never opens again, so one that was open before and after was so between. */
  private boolean wasOpen(List<History.Seen<Channel>> reads, long from, long until, long slack) {
    return reads.stream()
        .filter(seen -> seen.value().getStage() == Channel.Stage.OPEN)
        .collect(Collectors.groupingBy(seen -> seen.value().getId()))
        .values()
        .stream()
        .anyMatch(
            one ->
                heightAfter(one.getFirst().party(), one.getFirst().answered()) <= from
                    && heightBefore(one.getLast().party(), one.getLast().sent()) - slack >= until);
  }

  /** A node that chooses the path looks only at a pair's newest channel, and at what it holds. */
  private static boolean hasRoom(List<History.Seen<Channel>> reads, QuoteQuery query) {
    Forward forward = query.getTerms().getForward();
    Split stakes = query.getTerms().getBalance().getStakes();
    long total =
        forward.getBuyerCollateral()
            + forward.getSellerCollateral()
            + stakes.getFirst()
            + stakes.getSecond();
    return reads.stream().map(seen -> seen.value().getId()).distinct().count() == 1
        && reads.stream()
            .map(History.Seen::value)
            .allMatch(one -> one.getStage() != Channel.Stage.OPEN || one.getHolds() >= total);
  }

  private long heightBefore(String party, long time) {
    return history.summaries.stream()
        .filter(seen -> seen.answered() <= time && seen.party().equals(party))
        .mapToLong(seen -> seen.value().getHeight())
        .max()
        .orElse(0);
  }

  private long heightAfter(String party, long time) {
    return history.summaries.stream()
        .filter(seen -> seen.sent() >= time && seen.party().equals(party))
        .mapToLong(seen -> seen.value().getHeight())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
