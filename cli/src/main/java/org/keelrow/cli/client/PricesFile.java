package org.keelrow.cli.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.Position;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.sheet.Term;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.cli.text.Dollars;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;

/**
 * A CSV with a price for each of some forwards. Whatever else a row says must fit its contract.
 *
 * @param byMonth whether a row may be for one month of a strip
 */
record PricesFile(Path file, Notation notation, boolean byMonth) {
  private static final Layout LAYOUT =
      new Layout(
          Layout.Kind.INSTRUCTIONS,
          List.of("contract", "price"),
          List.of("month"),
          List.of("price"));

  /** The month is empty for a whole contract, and the price is in cents a lot. */
  record Priced(Contract contract, String month, long price) {}

  /** All of its rows, or a failure that names those at fault. */
  List<Priced> read(Iterable<Contract> book, Function<String, Contract> named) {
    Set<String> indexes = new HashSet<>();
    Set<String> peers = new HashSet<>();
    for (Contract contract : book) {
      if (contract.getTerms().hasForward()) {
        indexes.add(keyOf(contract.getTerms().getForward().getIndex()));
        peers.add(keyOf(ContractText.peer(contract)));
      }
    }
    List<Priced> prices = new ArrayList<>();
    SetMultimap<String, String> listed = HashMultimap.create();
    new SheetFile(file, LAYOUT, notation)
        .read(
            Order.NOTHING_SENT,
            row -> {
              Contract contract = row.read("contract", named);
              Forward terms = contract.getTerms().getForward();
              String month =
                  StripText.isStrip(contract) && !row.optional("month").isEmpty()
                      ? row.read("month", text -> monthOf(terms, text))
                      : "";
              checkTerms(row, contract, month);
              mustNotNameAnother(row, "on", terms.getIndex(), indexes);
              mustNotNameAnother(row, "with", ContractText.peer(contract), peers);
              row.read("contract", _ -> once(month, listed.get(contract.getId())));
              long cents = row.cents("price", Dollars.unitsPerLot(terms.getUnit()));
              prices.add(
                  new Priced(
                      contract, month, row.read("price", _ -> Lots.price(cents, terms.getUnit()))));
            });
    return prices;
  }

  private static void checkTerms(Row row, Contract contract, String month) {
    Forward terms = contract.getTerms().getForward();
    String period = month.isEmpty() ? terms.getMonth() : month;
    String peer = ContractText.peer(contract);
    row.mustFit(Term.MONTH, () -> "for " + period, text -> names(text, Period.read(period)));
    row.mustNotName(
        () -> "for " + period,
        text ->
            period.isEmpty()
                ? !Period.plainlyIn(text).isEmpty()
                : Period.read(period).isPlainlyNot(text));
    row.mustFit(
        Term.INDEX,
        () -> "on " + terms.getIndex(),
        text -> IndexNames.match(Labels.key(text), Labels.key(terms.getIndex())));
    row.mustFit(Term.COUNTERPARTY, () -> "with " + peer, peer::equalsIgnoreCase);
    // A settled contract no longer says how many lots it had, and its row may be a repeat.
    if (!contract.getState().getSettled()) {
      new Position(ContractText.isBuyer(contract), terms.getUnit(), lots(contract, month))
          .check(row);
    }
  }

  private static void mustNotNameAnother(Row row, String relation, String own, Set<String> known) {
    row.mustNotName(
        () -> relation + " " + own,
        cell -> known.contains(keyOf(cell)) && !keyOf(cell).equals(keyOf(own)));
  }

  private static String keyOf(String name) {
    return IndexNames.key(Labels.key(name));
  }

  private static boolean names(String cell, Period period) {
    return Dates.bareMonth(cell)
        .map(month -> period.months() == 1 && period.first().getMonth() == month)
        .orElseGet(() -> Period.read(cell).equals(period));
  }

  /** The lots that are left in all, and in each month if the months are alike. */
  private static List<Long> lots(Contract contract, String month) {
    ForwardPosition now = ContractText.position(contract);
    List<Long> monthly =
        StripText.months(now, month).stream().map(ForwardPosition::getLots).distinct().toList();
    if (monthly.size() != 1) {
      return List.of(now.getLots());
    }
    return month.isEmpty() ? List.of(now.getLots(), monthly.getFirst()) : monthly;
  }

  /** Empty if the cell names the strip's whole period. */
  private String monthOf(Forward strip, String cell) {
    Period whole = Period.read(strip.getMonth());
    Period named = Period.read(cell);
    if (named.equals(whole)) {
      return "";
    } else if (!byMonth) {
      throw new SheetException("is only a part of the strip; use 'contract unwind --month'");
    } else if (named.months() > 1 || !whole.all().contains(named.first())) {
      throw new SheetException("is not a month of " + whole);
    }
    return named.toString();
  }

  /** Rows are sent together, so two that overlap could take effect in either order. */
  private static String once(String month, Set<String> listed) {
    if (listed.contains(month)) {
      throw new SheetException("is in an earlier row too");
    } else if (month.isEmpty() ? !listed.isEmpty() : listed.contains("")) {
      throw new SheetException(
          "is in an earlier row too; mark a strip whole or by month, not both");
    }
    listed.add(month);
    return month;
  }
}
