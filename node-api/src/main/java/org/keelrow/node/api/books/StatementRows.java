package org.keelrow.node.api.books;

import java.util.HexFormat;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/**
 * Some of a statement's lines. A hub has a million, so fields go straight into the text: only an
 * event's own text and a reference can need quotes.
 */
public final class StatementRows {
  private static final String HEADER =
      "event,height,time,account,counterparty,kind,subject,change,interest,balance,text,"
          + "contract,reference,trade_counterparty,principal,gain,reserve,fees,bonds,transfer,"
          + "or_earlier";
  private static final String END = "\r\n";
  private static final int USUAL_LINE = 224;
  private static final HexFormat HEX = HexFormat.of();

  private final int account;
  private final EventTimes times;
  private final Names names;
  private final IntFunction<String> neighbour;
  private final StringBuilder csv;

  /** The function names the other party of a channel. */
  StatementRows(
      int account, BlockClock clock, Names names, IntFunction<String> neighbour, int lines) {
    this.times = new EventTimes(clock);
    this.names = names;
    this.account = account;
    this.neighbour = neighbour;
    this.csv = new StringBuilder(lines * USUAL_LINE);
  }

  void addHeader() {
    csv.append(HEADER).append(END);
  }

  /**
   * Adds nothing for an event that books nothing. Parts can cancel, as when a whole stake is lost.
   */
  void addEvent(Event event, long balance) {
    boolean paidToLedger =
        event.kind() == Event.Kind.PROXY_PAID || event.kind() == Event.Kind.POT_PAID;
    RowParts parts = RowParts.of(event);
    Payment payment = event.payment();
    if (event.change() == 0
        && payment == null
        && event.interest() == 0
        && parts.isNothing()
        && !paidToLedger) {
      return;
    }
    csv.append(event.number()).append(',').append(event.height()).append(',');
    csv.append(times.of(event)).append(',');
    if (payment == null) {
      addAccount(event.channel());
    } else {
      csv.append("ledger,").append(names.nameOf(payment.counterpartyOf(account))).append(',');
    }
    csv.append(event.kind().name()).append(',');
    addId(event.subject());
    addDollars(event.change());
    addDollars(event.interest());
    addDollars(balance);
    if (payment == null) {
      csv.append(event.text().isEmpty() ? "" : asText(event.text())).append(',');
      addTrade(event.booking());
    } else {
      csv.append(asText(textOf(payment, event.text()))).append(",,");
      csv.append(asText(payment.reference())).append(",,");
    }
    addDollars(parts.principal());
    addDollars(parts.gain());
    addDollars(parts.reserve());
    addDollars(parts.fees());
    addDollars(parts.bonds());
    addDollars(parts.transfer());
    csv.append(event.orEarlier() ? "yes" : "").append(END);
  }

  void addBalance(String kind, long event, int channel, long balance) {
    csv.append(event).append(",,,");
    addAccount(channel);
    csv.append(kind).append(",,,,");
    addDollars(balance);
    csv.append(",,,,,,,,,,").append(END);
  }

  /** Stands for events that are left out, so that the rows still lead to the closing balance. */
  void addOtherDays(long lastEvent, int channel, long change, long balance) {
    if (change != 0) {
      csv.append(lastEvent).append(",,,");
      addAccount(channel);
      csv.append("OTHER_DAYS,,");
      addDollars(change);
      csv.append(',');
      addDollars(balance);
      csv.append("movements that the ledger dated on other days,,,,,,,,,,").append(END);
    }
  }

  String text() {
    return csv.toString();
  }

  private static String textOf(Payment payment, String charges) {
    String dollars = Amounts.dollars(payment.amount());
    String what =
        switch (payment.kind()) {
          case TRANSFER -> "transfer " + payment.number();
          case ISSUED -> "issue of " + dollars;
          default -> "redemption " + payment.number() + " of " + dollars;
        };
    return what
        + (payment.note().isEmpty() ? "" : ": " + payment.note())
        + (charges.isEmpty() ? "" : "; " + charges);
  }

  private void addTrade(@Nullable Booking booking) {
    if (booking == null) {
      csv.append(",,,");
    } else {
      addId(booking.contract());
      csv.append(asText(booking.reference())).append(',');
      csv.append(names.nameOf(booking.counterparty())).append(',');
    }
  }

  private void addAccount(int channel) {
    if (channel == Event.LEDGER) {
      csv.append("ledger,,");
    } else {
      csv.append("channel ").append(channel).append(',');
      csv.append(neighbour.apply(channel)).append(',');
    }
  }

  private void addId(Hash id) {
    if (!id.isZero()) {
      csv.append(HEX.toHexDigits(id.w0())).append(HEX.toHexDigits(id.w1()));
      csv.append(HEX.toHexDigits(id.w2())).append(HEX.toHexDigits(id.w3()));
    }
    csv.append(',');
  }

  private void addDollars(long cents) {
    long part = Math.abs(cents % 100);
    csv.append(cents < 0 ? "-" : "").append(Math.abs(cents / 100));
    csv.append(part < 10 ? ".0" : ".").append(part).append(',');
  }

  /**
   * A spreadsheet would run a cell that starts like a formula, and the text may be a stranger's.
   */
  public static String asText(String text) {
    String line = text.replaceAll("\\p{Cntrl}", " ");
    String safe = line.replaceAll("(^|;)(?=[\\s\"]*[=+\\-@])", "$1'");
    return safe.contains(",") || safe.contains("\"")
        ? '"' + safe.replace("\"", "\"\"") + '"'
        : safe;
  }
}
