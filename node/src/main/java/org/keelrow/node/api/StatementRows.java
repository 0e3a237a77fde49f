package org.keelrow.node.api;

import java.util.HexFormat;
import java.util.function.IntFunction;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;

/**
 * Some of a statement's lines. A hub has a million, so fields go straight into the text: only an
 * event's own text can need quotes.
 */
final class StatementRows {
  private static final String HEADER =
      "event,height,time,account,counterparty,kind,subject,change,interest,balance,text";
  private static final String END = "\r\n";
  private static final int USUAL_LINE = 176;
  private static final HexFormat HEX = HexFormat.of();

  private final BlockClock clock;
  private final IntFunction<String> counterparty;
  private final StringBuilder csv;
  private long timedHeight = -1;
  private String time = "";

  /** The function names the other party of a channel. */
  StatementRows(BlockClock clock, IntFunction<String> counterparty, int lines) {
    this.clock = clock;
    this.counterparty = counterparty;
    this.csv = new StringBuilder(lines * USUAL_LINE);
  }

  void addHeader() {
    csv.append(HEADER).append(END);
  }

  /** Adds nothing for an event that moved no money. */
  void addEvent(Event event, long balance) {
    boolean paidToLedger =
        event.kind() == Event.Kind.PROXY_PAID || event.kind() == Event.Kind.POT_PAID;
    if (event.change() == 0 && event.interest() == 0 && !paidToLedger) {
      return;
    }
    if (event.height() != timedHeight) {
      timedHeight = event.height();
      time = clock.timeOf(timedHeight);
    }
    csv.append(event.number()).append(',').append(event.height()).append(',');
    csv.append(time).append(',');
    addAccount(event.channel());
    csv.append(event.kind().name()).append(',');
    addSubject(event.subject());
    addDollars(event.change());
    addDollars(event.interest());
    addDollars(balance);
    csv.append(event.text().isEmpty() ? "" : asText(event.text())).append(END);
  }

  void addBalance(String kind, long event, int channel, long balance) {
    csv.append(event).append(",,,");
    addAccount(channel);
    csv.append(kind).append(",,,,");
    addDollars(balance);
    csv.append(END);
  }

  String text() {
    return csv.toString();
  }

  private void addAccount(int channel) {
    if (channel == Event.LEDGER) {
      csv.append("ledger,,");
    } else {
      csv.append("channel ").append(channel).append(',');
      csv.append(counterparty.apply(channel)).append(',');
    }
  }

  private void addSubject(Hash subject) {
    if (!subject.isZero()) {
      csv.append(HEX.toHexDigits(subject.w0())).append(HEX.toHexDigits(subject.w1()));
      csv.append(HEX.toHexDigits(subject.w2())).append(HEX.toHexDigits(subject.w3()));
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
  private static String asText(String text) {
    String line = text.replaceAll("\\p{Cntrl}", " ");
    String safe = line.matches("(?s)\\s*[=+\\-@].*") ? "'" + line : line;
    return safe.contains(",") || safe.contains("\"")
        ? '"' + safe.replace("\"", "\"\"") + '"'
        : safe;
  }
}
