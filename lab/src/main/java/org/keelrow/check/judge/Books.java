package org.keelrow.check.judge;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Profit;

/**
 * Checks the closing statements' columns and the profit of each trade, from
 * docs/reference/statement.md.
 */
final class Books {
  private static final List<String> COLUMNS =
      List.of("principal", "gain", "interest", "reserve", "fees", "bonds", "transfer");

  private Books() {}

  static void check(History history, List<Contracts.Gain> gains, Verdict verdict) {
    if (history.predatesBooks) {
      return;
    }
    Map<List<String>, Long> due = new HashMap<>();
    gains.forEach(gain -> due.put(List.of(gain.party(), gain.contract()), gain.cents()));
    Map<List<String>, Profit> profits = new HashMap<>();
    history
        .closing(history.profits, seen -> seen.party() + seen.value().getContract())
        .forEach(
            seen ->
                profits.put(
                    List.of(seen.party(), seen.value().getContract()), seen.value().getProfit()));
    Map<String, String> statements = new HashMap<>();
    history
        .closing(history.statements, History.Seen::party)
        .forEach(seen -> statements.put(seen.party(), seen.value().getCsv()));
    for (String party : history.summaries.stream().map(History.Seen::party).distinct().toList()) {
      List<NamedCsvRecord> rows =
          Statements.rows(statements.getOrDefault(party, ""))
              .filter(row -> row.getHeader().containsAll(COLUMNS))
              .filter(row -> !row.getField("change").isEmpty())
              .toList();
      verdict.that(
          Promise.BOOKS, !rows.isEmpty(), party, "has no closing rows with the columns", COLUMNS);
      rows.forEach(row -> checkRow(party, row, verdict));
      Map<List<String>, List<NamedCsvRecord>> trades =
          rows.stream()
              .filter(row -> !row.getField("contract").isEmpty())
              .collect(Collectors.groupingBy(row -> List.of(party, row.getField("contract"))));
      due.keySet().stream()
          .filter(trade -> trade.getFirst().equals(party))
          .forEach(trade -> trades.putIfAbsent(trade, List.of()));
      trades.forEach(
          (trade, own) ->
              checkTrade(
                  trade,
                  own,
                  due.getOrDefault(trade, 0L),
                  profits.getOrDefault(trade, Profit.getDefaultInstance()),
                  verdict));
    }
  }

  private static void checkRow(String party, NamedCsvRecord row, Verdict verdict) {
    List<NamedCsvRecord> one = List.of(row);
    verdict.that(
        Promise.BOOKS,
        COLUMNS.stream().mapToLong(column -> sum(one, column)).sum() == sum(one, "change"),
        party,
        "has a row that does not add up:",
        row.getFields());
  }

  private static void checkTrade(
      List<String> trade, List<NamedCsvRecord> rows, long gain, Profit profit, Verdict verdict) {
    List<Long> booked = List.of(sum(rows, "principal"), sum(rows, "reserve"), sum(rows, "gain"));
    verdict.that(
        Promise.BOOKS,
        booked.equals(List.of(0L, 0L, gain)),
        trade,
        "gained",
        gain,
        "but its principal, reserve and gain are booked as",
        booked);
    long interest = sum(rows, "interest");
    verdict.that(
        Promise.BOOKS,
        profit.getGain() == gain && profit.getInterest() == interest,
        trade,
        "gained",
        gain,
        "with interest of",
        interest,
        "but its profit is",
        profit);
  }

  private static long sum(List<NamedCsvRecord> rows, String column) {
    return rows.stream().mapToLong(row -> Statements.cents(row.getField(column))).sum();
  }
}
