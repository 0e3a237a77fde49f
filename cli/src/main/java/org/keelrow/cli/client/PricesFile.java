package org.keelrow.cli.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Meaning;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.Position;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.cli.text.Dollars;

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
  List<Priced> read(Function<String, Contract> named, Consumer<String> notes) {
    List<Priced> prices = new ArrayList<>();
    SetMultimap<String, String> listed = HashMultimap.create();
    new SheetFile(file, LAYOUT, notation)
        .read(
            Order.NOTHING_SENT,
            notes,
            row -> {
              Contract contract = row.read("contract", named);
              Forward terms = contract.getTerms().getForward();
              String month =
                  StripText.isStrip(contract) && !row.optional("month").isEmpty()
                      ? monthOf(terms, row)
                      : "";
              row.mustMean(meaning(contract, month));
              row.read("contract", _ -> once(month, listed.get(contract.getId())));
              long cents = row.cents("price", Dollars.unitsPerLot(terms.getUnit()));
              prices.add(
                  new Priced(
                      contract, month, row.read("price", _ -> Lots.price(cents, terms.getUnit()))));
            });
    return prices;
  }

  private static Meaning meaning(Contract contract, String month) {
    Forward terms = contract.getTerms().getForward();
    String period = month.isEmpty() ? terms.getMonth() : month;
    return Meaning.ofTrade(
        terms.getIndex(),
        ContractText.peer(contract),
        period.isEmpty() ? null : Period.read(period),
        // A settled contract no longer says how many lots it had, and its row may be a repeat.
        contract.getState().getSettled()
            ? null
            : new Position(ContractText.isBuyer(contract), terms.getUnit(), lots(contract, month)));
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
  private String monthOf(Forward strip, Row row) {
    Period named = row.period("month");
    return row.read("month", _ -> partOf(Period.read(strip.getMonth()), named));
  }

  private String partOf(Period whole, Period named) {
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
