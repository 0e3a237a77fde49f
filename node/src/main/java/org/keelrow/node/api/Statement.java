package org.keelrow.node.api;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;

/** A party's events as CSV, with a running balance for each channel and for its ledger account. */
final class Statement {
  private static final int EVENTS_PER_CHUNK = 2000;
  private static final int ROUNDS = 50;

  private static final List<String> HEADER =
      List.of(
          "event",
          "height",
          "estimated_time",
          "account",
          "counterparty",
          "kind",
          "subject",
          "change",
          "interest",
          "balance",
          "text");

  private final Host host;
  private final Names names;
  private final int account;
  private final Views views;
  private final BlockClock clock;
  private final Map<Integer, Long> balances = new TreeMap<>();
  private final List<List<String>> rows = new ArrayList<>();
  private long cursor;

  Statement(Host host, Names names, int account) {
    this.host = host;
    this.names = names;
    this.account = account;
    this.views = host.views(account);
    this.clock = BlockClock.of(host);
  }

  /** Writes the events after the given one, up to the summary's. The first chunk has the header. */
  void write(long after, Summary summary, Consumer<String> chunks) {
    long last = summary.lastEvent();
    Inputs.range("after", after, 0, last);

    List<Event> oldest = read(0, 1);
    cursor = oldest.isEmpty() ? last : Math.min(last, oldest.getFirst().number() - 1);
    if (after > 0 && after < cursor) {
      throw EventFeed.gone(cursor);
    }
    if (cursor > 0) {
      workBackFromPresent(summary);
    }
    advance(after, _ -> {}, () -> {});
    rows.add(HEADER);
    addBalances("OPENING_BALANCE");
    advance(last, this::addEvent, () -> chunks.accept(takeRows()));
    addBalances("CLOSING_BALANCE");
    chunks.accept(takeRows());
  }

  /** Reads in chunks, so that a slow client holds no scan open. */
  private void advance(long last, Consumer<Event> afterEach, Runnable afterChunk) {
    while (cursor < last) {
      List<Event> events = read(cursor, (int) Math.min(EVENTS_PER_CHUNK, last - cursor));
      if (events.isEmpty() || events.getFirst().number() > cursor + 1) {
        throw EventFeed.gone(cursor + 1);
      }
      for (Event event : events) {
        balances.merge(event.channel(), event.change(), Long::sum);
        cursor = event.number();
        afterEach.accept(event);
      }
      afterChunk.run();
    }
  }

  /**
   * Once early events are gone, a starting balance is the present one less all changes since. A
   * channel's record and the events are read apart, so a reading holds only if no event on that
   * channel came in between.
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

  private void addEvent(Event event) {
    boolean paidToLedger =
        event.kind() == Event.Kind.PROXY_PAID || event.kind() == Event.Kind.POT_PAID;
    if (event.change() != 0 || event.interest() != 0 || paidToLedger) {
      rows.add(
          List.of(
              Long.toString(event.number()),
              Long.toString(event.height()),
              clock.timeOf(event.height()),
              accountName(event.channel()),
              counterparty(event.channel()),
              event.kind().name(),
              TermsMapping.hex(event.subject()),
              dollars(event.change()),
              dollars(event.interest()),
              dollars(balances.getOrDefault(event.channel(), 0L)),
              asText(event.text())));
    }
  }

  private void addBalances(String kind) {
    balances.putIfAbsent(Event.LEDGER, 0L);
    balances.forEach(
        (channel, cents) ->
            rows.add(
                List.of(
                    Long.toString(cursor),
                    "",
                    "",
                    accountName(channel),
                    counterparty(channel),
                    kind,
                    "",
                    "",
                    "",
                    dollars(cents),
                    "")));
  }

  private String takeRows() {
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      rows.forEach(csv::writeRecord);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rows.clear();
    return text.toString();
  }

  private static String accountName(int channel) {
    return channel == Event.LEDGER ? "ledger" : "channel " + channel;
  }

  private String counterparty(int channel) {
    Status.Channel status = host.directory().channel(channel);
    return status == null ? "" : names.nameOf(status.peerOf(account));
  }

  private static String dollars(long cents) {
    return BigDecimal.valueOf(cents, 2).toPlainString();
  }

  /**
   * A spreadsheet would run a cell that starts like a formula, and the text may be a stranger's.
   */
  private static String asText(String text) {
    String line = text.replaceAll("\\p{Cntrl}", " ");
    return line.matches("(?s)\\s*[=+\\-@].*") ? "'" + line : line;
  }
}
