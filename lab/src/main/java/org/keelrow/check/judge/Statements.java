package org.keelrow.check.judge;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.check.record.Entry;

/** Checks statements, and summaries, against the sums of the events. */
final class Statements {
  private static final String LEDGER = "ledger";

  private Statements() {}

  static void check(History history, Events events, Verdict verdict) {
    Map<List<String>, List<String>> rows = new HashMap<>();
    Map<String, String> times = new HashMap<>();
    for (Entry entry : history.entries) {
      if (entry.query() instanceof StatementQuery query
          && entry.answer() instanceof StatementChunk statement) {
        check(query, statement.getCsv(), events.of(query.getParty()), verdict);
        rows(statement.getCsv())
            // Release 0.4.0 had only an estimate, which promised nothing.
            .filter(_ -> !history.predatesBooks)
            .filter(row -> !row.getField("kind").matches("(OPENING|CLOSING)_BALANCE"))
            .forEach(row -> checkUnchanged(query.getParty(), row, rows, times, verdict));
      }
    }
    Map<List<Object>, Map<String, Long>> sums = new HashMap<>();
    for (History.Seen<PartySummary> seen : history.summaries) {
      long last = seen.value().getLastEvent();
      long sum =
          sums.computeIfAbsent(
                  List.of(seen.party(), last), _ -> balances(events.of(seen.party()), last))
              .getOrDefault(LEDGER, 0L);
      long free = seen.value().getLedger().getFree();
      verdict.that(
          Promise.STATEMENTS,
          sum == free,
          seen.party(),
          "had",
          free,
          "on the ledger at event",
          last,
          "but the events add up to",
          sum);
    }
    for (History.Seen<PartySummary> seen :
        history.closing(history.summaries, History.Seen::party)) {
      balances(events.of(seen.party()), Long.MAX_VALUE)
          .forEach(
              (account, cents) ->
                  verdict.that(
                      Promise.STATEMENTS,
                      account.equals(LEDGER) || cents == 0,
                      seen.party(),
                      "is left with",
                      cents,
                      "in closed",
                      account));
    }
  }

  private static void check(
      StatementQuery query, String csv, NavigableMap<Long, PartyEvent> events, Verdict verdict) {
    Map<String, Long> running = balances(events, query.getAfter());
    Set<Long> listed = new HashSet<>();
    long last = -1;
    for (NamedCsvRecord row : rows(csv).toList()) {
      long number = Long.parseLong(row.getField("event"));
      String account = row.getField("account");
      String kind = row.getField("kind");
      if (kind.equals("CLOSING_BALANCE")) {
        last = number;
      } else if (!kind.equals("OPENING_BALANCE")) {
        PartyEvent event = events.getOrDefault(number, PartyEvent.getDefaultInstance());
        long change = cents(row.getField("change"));
        running.merge(account, change, Long::sum);
        boolean same =
            kind.equals(event.getKind().name())
                && account.equals(account(event))
                && change == event.getChange()
                && cents(row.getField("interest")) == event.getInterest();
        verdict.that(
            Promise.STATEMENTS,
            listed.add(number) && same,
            query.getParty(),
            "has the row",
            row.getFields(),
            "for",
            event);
      }
      long balance = cents(row.getField("balance"));
      verdict.that(
          Promise.STATEMENTS,
          balance == running.getOrDefault(account, 0L) && balance >= 0,
          query.getParty(),
          "has the row",
          row.getFields(),
          "at a balance of",
          running.get(account));
    }
    verdict.that(
        Promise.STATEMENTS,
        last >= query.getAfter()
            && events.subMap(query.getAfter(), false, last, true).values().stream()
                .filter(
                    event ->
                        movedMoney(event)
                            || (mayCancelOut(event) && listed.contains(event.getNumber())))
                .map(PartyEvent::getNumber)
                .collect(Collectors.toSet())
                .equals(listed),
        query.getParty(),
        "has a statement that leaves something out, after event",
        query.getAfter());
  }

  private static void checkUnchanged(
      String party,
      NamedCsvRecord row,
      Map<List<String>, List<String>> rows,
      Map<String, String> times,
      Verdict verdict) {
    List<String> first =
        rows.computeIfAbsent(List.of(party, row.getField("event")), _ -> row.getFields());
    verdict.that(
        Promise.ROWS, first.equals(row.getFields()), party, "read", first, "and", row.getFields());
    String shown = row.findField("time").orElse("");
    String time = times.computeIfAbsent(row.getField("height"), _ -> shown);
    verdict.that(
        Promise.ROWS,
        !time.isEmpty() && time.equals(shown),
        party,
        "has the row",
        row.getFields(),
        "in a block of",
        time);
  }

  static Stream<NamedCsvRecord> rows(String csv) {
    return CsvReader.builder().allowUnclosedQuote(false).ofNamedCsvRecord(csv).stream();
  }

  /** What a closed channel or a pot pays changes the ledger account under another event. */
  private static boolean movedMoney(PartyEvent event) {
    return event.getChange() != 0
        || event.hasPayment()
        || event.getInterest() != 0
        || event.getTrade().getGain() != 0
        || event.getKind() == PartyEvent.Kind.PROXY_PAID
        || event.getKind() == PartyEvent.Kind.POT_PAID;
  }

  /** Fees or bonds may equal a transfer of the same block, which the event does not show. */
  private static boolean mayCancelOut(PartyEvent event) {
    return event.getKind() == PartyEvent.Kind.LEDGER_BALANCE;
  }

  /** The balances that are not zero, after an event. */
  private static Map<String, Long> balances(NavigableMap<Long, PartyEvent> events, long through) {
    Map<String, Long> balances = new HashMap<>();
    events
        .headMap(through, true)
        .values()
        .forEach(event -> balances.merge(account(event), event.getChange(), Long::sum));
    balances.values().removeIf(cents -> cents == 0);
    return balances;
  }

  private static String account(PartyEvent event) {
    return event.hasChannel() ? "channel " + event.getChannel() : LEDGER;
  }

  static long cents(String dollars) {
    return new BigDecimal(dollars).movePointRight(2).longValueExact();
  }
}
