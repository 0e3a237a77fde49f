package org.keelrow.node.api.books;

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
import java.util.function.Supplier;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;

/** A party's events as CSV, with a running balance for each channel and for its ledger account. */
public final class Statement {
  /** What it reads ahead must fit the 1 MiB that a stream takes of its token's share. */
  private static final int EVENTS_PER_CHUNK = 1000;

  private static final int CHUNKS_AHEAD = 4;
  private static final int ROUNDS = 50;
  private static final Executor ASIDE = Thread::startVirtualThread;

  /** Events, each with its account's balance after it. */
  private record Chunk(List<Event> events, long[] balances) {}

  /** What a run of events that are dated on other days did to one account. */
  private record LeftOut(long change, long balance) {
    LeftOut then(LeftOut later) {
      return new LeftOut(change + later.change, later.balance);
    }
  }

  private final Host host;
  private final Names names;
  private final int account;
  private final Views views;
  private final BlockClock clock;
  private final Map<Integer, Long> balances = new HashMap<>();
  private long cursor;

  public Statement(Host host, Names names, int account) {
    this.host = host;
    this.names = names;
    this.account = account;
    this.views = host.views(account);
    this.clock = LedgerCalendar.of(host).clock();
  }

  /**
   * Writes the events asked for, up to the present. The first chunk has the header.
   *
   * @param present waits for a summary of the party, all of whose writes are in the store
   */
  public void write(StatementQuery query, Supplier<Summary> present, Consumer<String> chunks) {
    Summary summary = present.get();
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
    if (after > 0 && !recordsHaveAll()) {
      cursor = after;
      workBackFromPresent(summary, present);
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
   * record and the events are written and read apart, so a reading holds only if no event on that
   * channel came between a summary before it and one after it.
   */
  private void workBackFromPresent(Summary summary, Supplier<Summary> present) {
    Map<Integer, Long> changes = new HashMap<>();
    Set<Integer> moved = new HashSet<>();
    Predicate<Event> count =
        event -> {
          if (event.change() != 0) {
            changes.merge(event.channel(), event.change(), Long::sum);
            moved.add(event.channel());
          }
          return true;
        };
    EventRange counted = new EventRange(cursor, summary.lastEvent());
    counted.read(views, count);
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
      counted = new EventRange(counted.last(), present.get().lastEvent());
      counted.read(views, count);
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

  private boolean recordsHaveAll() {
    boolean[] first = {false};
    if (!host.store().archive().mayHaveEventsOf(account)) {
      views.keptEvents(
          0,
          event -> {
            first[0] = event.number() == 1;
            return false;
          });
    }
    return first[0];
  }

  private List<Event> readAll(long after, int count) {
    List<Event> events = new ArrayList<>(count);
    new EventRange(after, after + count).read(views, events::add);
    return events;
  }

  private String show(Chunk chunk, EventRange range) {
    StatementRows rows = rows(chunk.events.size());
    Map<Integer, LeftOut> leftOut = new TreeMap<>();
    for (int i = 0; i < chunk.balances.length; i++) {
      Event event = chunk.events.get(i);
      if (!range.leavesOut(event.number())) {
        rows.addEvent(event, chunk.balances[i]);
        continue;
      }
      leftOut.merge(event.channel(), new LeftOut(event.change(), chunk.balances[i]), LeftOut::then);
      if (i + 1 == chunk.balances.length || !range.leavesOut(event.number() + 1)) {
        leftOut.forEach(
            (channel, sum) -> rows.addOtherDays(event.number(), channel, sum.change, sum.balance));
        leftOut.clear();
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
    return new StatementRows(account, clock, names, this::neighbour, lines);
  }

  private String neighbour(int channel) {
    Status.Channel status = host.directory().channel(channel);
    return status == null ? "" : names.nameOf(status.peerOf(account));
  }
}
