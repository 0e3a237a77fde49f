package org.keelrow.node.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;

/** A party's events as CSV, with a running balance for each channel and for its ledger account. */
final class Statement {
  private static final int EVENTS_PER_CHUNK = 4000;
  private static final int CHUNKS_AHEAD = 6;
  private static final int ROUNDS = 50;
  private static final Executor ASIDE = Thread::startVirtualThread;

  /** Events, each with its account's balance after it. */
  private record Chunk(List<Event> events, long[] balances) {}

  private final Host host;
  private final Names names;
  private final int account;
  private final Views views;
  private final BlockClock clock;
  private final Map<Integer, Long> balances = new HashMap<>();
  private long cursor;

  Statement(Host host, Names names, int account) {
    this.host = host;
    this.names = names;
    this.account = account;
    this.views = host.views(account);
    this.clock = BlockClock.of(host);
  }

  /** Writes the events asked for, up to the summary's. The first chunk has the header. */
  void write(StatementQuery query, Summary summary, Consumer<String> chunks) {
    Inputs.range("after", query.getAfter(), 0, summary.lastEvent());
    EventRange range =
        new EventRange(query.getAfter(), summary.lastEvent())
            .within(query.getFrom(), query.getTo(), views, clock);
    long after = range.after();
    long last = range.last();

    if (after < last) {
      readAll(after, 1); // So that a missing start is refused before any line is sent.
    }
    // Summing from the first event needs no quiet moment, but it would read the whole archive.
    List<Event> oldest = read(0, 1);
    boolean whole = !oldest.isEmpty() && oldest.getFirst().number() == 1;
    if (after > 0 && (!whole || host.store().archive().through(account) > 0)) {
      cursor = after;
      workBackFromPresent(summary);
    }
    advance(after, _ -> "", _ -> {});
    StatementRows opening = rows(0);
    opening.addHeader();
    chunks.accept(withBalances(opening, "OPENING_BALANCE"));
    advance(last, chunk -> show(chunk, range), chunks);
    chunks.accept(withBalances(rows(0), "CLOSING_BALANCE"));
  }

  /**
   * Reads in chunks, so that a slow client holds no scan open. A few are read and worded side by
   * side, and only their sums are taken in order.
   */
  private void advance(long last, Function<Chunk, String> show, Consumer<String> chunks) {
    Queue<CompletableFuture<String>> ahead = new ArrayDeque<>();
    CompletableFuture<?> earlier = CompletableFuture.completedFuture(null);
    while (cursor < last || !ahead.isEmpty()) {
      if (cursor < last && ahead.size() < CHUNKS_AHEAD) {
        long after = cursor;
        int count = (int) Math.min(EVENTS_PER_CHUNK, last - cursor);
        CompletableFuture<Chunk> summed =
            CompletableFuture.supplyAsync(() -> readAll(after, count), ASIDE)
                .thenCombine(earlier, (events, _) -> sum(events));
        ahead.add(summed.thenApplyAsync(show, ASIDE));
        earlier = summed;
        cursor += count;
      } else {
        String csv = ahead.remove().join();
        if (!csv.isEmpty()) {
          chunks.accept(csv);
        }
      }
    }
  }

  private Chunk sum(List<Event> events) {
    long[] after = new long[events.size()];
    for (int i = 0; i < after.length; i++) {
      after[i] = balances.merge(events.get(i).channel(), events.get(i).change(), Long::sum);
    }
    return new Chunk(events, after);
  }

  /**
   * A starting balance after some event is the present one less all changes since. A channel's
   * record and the events are read apart, so a reading holds only if no event on that channel came
   * in between.
   */
  private void workBackFromPresent(Summary summary) {
    Map<Integer, Long> changes = new HashMap<>();
    long[] seen = {cursor};
    Set<Integer> moved = new HashSet<>();
    Predicate<Event> count =
        event -> {
          if (event.change() != 0
              && (event.channel() != Event.LEDGER || event.number() <= summary.lastEvent())) {
            changes.merge(event.channel(), event.change(), Long::sum);
            moved.add(event.channel());
          }
          seen[0] = event.number();
          return true;
        };
    views.events(seen[0], count);
    balances.put(Event.LEDGER, summary.balance().free() - changes.getOrDefault(Event.LEDGER, 0L));
    Set<Integer> unknown = new HashSet<>(changes.keySet());
    views.channels(
        0,
        view -> {
          unknown.add(view.status().id());
          return true;
        });
    unknown.remove(Event.LEDGER);
    for (int round = 0; !unknown.isEmpty(); round++) {
      Refusal.OVERLOADED.unless(round < ROUNDS, "the party's channels are too busy to read");
      for (int channel : unknown) {
        balances.put(channel, freeIn(channel) - changes.getOrDefault(channel, 0L));
      }
      moved.clear();
      views.events(seen[0], count);
      unknown.retainAll(moved);
    }
  }

  private long freeIn(int channel) {
    ChannelView view = views.channel(channel);
    if (view == null || view.status().closed()) {
      return 0;
    }
    return view.version()
        .free(view.status().deposited(), view.status().withdrawn())
        .of(view.side());
  }

  private List<Event> read(long after, int most) {
    List<Event> events = new ArrayList<>();
    views.events(after, event -> events.add(event) && events.size() < most);
    return events;
  }

  private List<Event> readAll(long after, int count) {
    List<Event> events = read(after, count);
    if (events.size() < count || events.getLast().number() > after + count) {
      long next = after + 1;
      for (Event event : events) {
        if (event.number() > next) {
          throw EventRange.missing(next, event.number() - 1);
        }
        next++;
      }
      throw EventRange.missing(next, after + count);
    }
    return events;
  }

  private String show(Chunk chunk, EventRange range) {
    StatementRows rows = rows(chunk.events.size());
    for (int i = 0; i < chunk.balances.length; i++) {
      if (!range.leavesOut(chunk.events.get(i).number())) {
        rows.addEvent(chunk.events.get(i), chunk.balances[i]);
      }
    }
    return rows.text();
  }

  private String withBalances(StatementRows rows, String kind) {
    balances.putIfAbsent(Event.LEDGER, 0L);
    new TreeMap<>(balances)
        .forEach((channel, cents) -> rows.addBalance(kind, cursor, channel, cents));
    return rows.text();
  }

  private StatementRows rows(int lines) {
    return new StatementRows(clock, names, this::neighbour, lines);
  }

  private String neighbour(int channel) {
    Status.Channel status = host.directory().channel(channel);
    return status == null ? "" : names.nameOf(status.peerOf(account));
  }
}
