package org.keelrow.node.api.results;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.keelrow.api.v1.BookOrBuilder;
import org.keelrow.api.v1.BookRow;
import org.keelrow.node.api.books.StatementRows;
import org.keelrow.rules.LotUnit;

/**
 * A report's rows for a spreadsheet. Amounts are in dollars, and prices are as a desk quotes them.
 */
final class BookCsv {
  private static final String HEADER =
      "from,to,index,publisher,unit,month,counterparty,book,contracts,bought,average_bought,sold,"
          + "average_sold,net,price,basis,curve_date,unrealised,realised,contracts_closed,closed,"
          + "before,result,own_collateral,their_collateral,doubts";
  private static final String END = "\r\n";

  private BookCsv() {}

  static String of(BookOrBuilder book) {
    boolean onlyDoubts = book.getRowsCount() == 0 && book.getDoubtsCount() > 0;
    return (onlyDoubts ? List.of(BookRow.getDefaultInstance()) : book.getRowsList())
        .stream()
            .map(row -> String.join(",", cells(book, row)) + END)
            .collect(Collectors.joining("", HEADER + END, ""));
  }

  private static List<String> cells(BookOrBuilder book, BookRow row) {
    boolean ofIndex = row.hasPublisher();
    boolean known = !book.getResultUnknown();
    return List.of(
        book.getFrom(),
        book.getTo(),
        StatementRows.asText(row.getIndex()),
        row.getPublisher().getName(),
        ofIndex ? word(row.getUnit()) : "",
        row.getMonth(),
        row.getCounterparty().getName(),
        StatementRows.asText(row.getBook()),
        String.valueOf(row.getContracts()),
        ofIndex ? lots(row.getLotsBought()) : "",
        row.hasAverageBought() ? price(row.getAverageBought(), row) : "",
        ofIndex ? lots(row.getLotsSold()) : "",
        row.hasAverageSold() ? price(row.getAverageSold(), row) : "",
        ofIndex ? lots(row.getLotsBought() - row.getLotsSold()) : "",
        row.hasPrice() ? price(row.getPrice(), row) : "",
        row.getBasis() == BookRow.Basis.BASIS_UNSPECIFIED ? "" : word(row.getBasis()),
        row.getCurveDate(),
        dollars(row.getUnrealised()),
        dollars(row.getRealised()),
        known ? String.valueOf(row.getContractsClosed()) : "",
        known ? dollars(row.getClosed()) : "",
        known ? dollars(row.getBefore()) : "",
        known ? dollars(row.getResult()) : "",
        dollars(row.getOwnCollateral()),
        dollars(row.getTheirCollateral()),
        StatementRows.asText(String.join(" ", book.getDoubtsList())));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String lots(double lots) {
    return BigDecimal.valueOf(lots).stripTrailingZeros().toPlainString();
  }

  private static String price(long cents, BookRow row) {
    return BigDecimal.valueOf(cents, 2)
        .divide(BigDecimal.valueOf(LotUnit.valueOf(row.getUnit().name()).perLot()))
        .toPlainString();
  }

  private static String dollars(long cents) {
    return BigDecimal.valueOf(cents, 2).toPlainString();
  }
}
