package org.keelrow.protocol.command;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;

/**
 * The fees and bonds in one change of a ledger account, in cents. They are stored as the text of
 * its {@code LEDGER_BALANCE} event, so that wording is a stored format.
 *
 * @param bonds those returned less those posted
 */
public record LedgerCharges(long fees, long bonds, long bondsLost) {
  public static final LedgerCharges NONE = new LedgerCharges(0, 0, 0);

  private static final String FEES = "fees";
  private static final String POSTED = "bonds posted";
  private static final String RETURNED = "bonds returned";
  private static final String LOST = "bonds lost";
  private static final Pattern PART = Pattern.compile("([a-z][a-z ]*) \\$([0-9,]+)\\.([0-9]{2})");

  public static LedgerCharges between(Status.Balance before, Status.Balance after) {
    long lost = after.bondsLost() - before.bondsLost();
    return new LedgerCharges(
        after.feesPaid() - before.feesPaid(), before.bonded() - after.bonded() - lost, lost);
  }

  public static LedgerCharges of(Event event) {
    if (event.kind() != Event.Kind.LEDGER_BALANCE && event.payment() == null) {
      return NONE;
    }
    long fees = 0;
    long bonds = 0;
    long lost = 0;
    for (Matcher part = PART.matcher(event.text()); part.find(); ) {
      long cents = Long.parseLong(part.group(2).replace(",", "") + part.group(3));
      switch (part.group(1)) {
        case FEES -> fees = cents;
        case POSTED -> bonds -= cents;
        case RETURNED -> bonds += cents;
        case LOST -> lost = cents;
        default -> {}
      }
    }
    return new LedgerCharges(fees, bonds, lost);
  }

  public String text() {
    return Stream.of(
            Map.entry(FEES, fees),
            Map.entry(POSTED, -bonds),
            Map.entry(RETURNED, bonds),
            Map.entry(LOST, bondsLost))
        .filter(part -> part.getValue() > 0)
        .map(part -> part.getKey() + " " + Amounts.dollars(part.getValue()))
        .collect(Collectors.joining(", "));
  }
}
