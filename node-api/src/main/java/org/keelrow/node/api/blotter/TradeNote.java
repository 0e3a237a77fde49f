package org.keelrow.node.api.blotter;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * A blotter's row and how far it has come, as it is saved among a party's notes.
 *
 * @param date the day of the trade, or empty
 * @param contract the one that it opened or that is under way; otherwise zero
 * @param until the last height at which it may be matched; 0 until that is set
 * @param pricedAt the height at which it was entered or renewed
 * @param stopped the terms that it has had or been cancelled on, the latest last. An entry that
 *     comes twice begins those that were only amended since the row last ended.
 * @param farewells the notices that it still owes to former counterparties
 */
record TradeNote(
    String id,
    String date,
    String book,
    Trade trade,
    State state,
    Hash contract,
    String detail,
    long until,
    long pricedAt,
    List<Trade> stopped,
    List<Farewell> farewells,
    RowConsent consent)
    implements Writable {
  static final int MAX_LABEL = 64;

  private static final int FORMAT = 6;
  private static final int WITHOUT_TOKEN = 5;
  private static final int MOST_FAREWELLS = 8;
  private static final int MOST_STOPPED = 32;
  private static final int MAX_DETAIL = 4096;

  /** A row that no desk has cancelled. */
  TradeNote(
      String id,
      String date,
      String book,
      Trade trade,
      State state,
      Hash contract,
      String detail,
      long until,
      long pricedAt) {
    this(
        id,
        date,
        book,
        trade,
        state,
        contract,
        detail,
        until,
        pricedAt,
        List.of(),
        List.of(),
        RowConsent.NONE);
  }

  static Blob keyOf(String id) {
    return new Blob(id.getBytes(StandardCharsets.UTF_8));
  }

  /** Visits from the given trade id on, for as long as the visitor returns true. */
  static void visit(Notes notes, String from, Predicate<TradeNote> visitor) {
    notes.rows(keyOf(from), note -> visitor.test(of(note)));
  }

  static TradeNote of(Blob note) {
    return In.decode(note.bytes(), TradeNote::read);
  }

  private static TradeNote read(In in) {
    int format = in.formatUpTo(FORMAT);
    return new TradeNote(
        in.text(MAX_LABEL),
        in.text(MAX_LABEL),
        in.text(MAX_LABEL),
        Trade.read(in),
        readState(in),
        Hash.read(in),
        in.text(MAX_DETAIL),
        format == 1 ? 0 : in.count(),
        format == 1 ? 0 : in.count(),
        format < 3 ? List.of() : in.list(MOST_STOPPED, Trade::read),
        format < 4 ? List.of() : in.list(MOST_FAREWELLS, Farewell::read),
        format < 5 ? RowConsent.NONE : RowConsent.read(in, format > WITHOUT_TOKEN));
  }

  private static State readState(In in) {
    State state = State.forNumber(in.u8());
    if (state == null) {
      throw new Malformed("unknown state of a trade");
    }
    return state;
  }

  TradeNote with(State next, Hash nextContract, String nextDetail) {
    return new TradeNote(
        id,
        date,
        book,
        trade,
        next,
        nextContract,
        nextDetail,
        until,
        pricedAt,
        stopped,
        farewells,
        consent);
  }

  TradeNote standing(long from, long to) {
    return new TradeNote(
        id, date, book, trade, state, contract, detail, to, from, stopped, farewells, consent);
  }

  /**
   * With a saved row's lifetime and consent, the terms that it stops and the notices that it owes.
   */
  TradeNote standingAs(TradeNote known) {
    return standingAs(known, known.stopped);
  }

  private TradeNote standingAs(TradeNote known, List<Trade> terms) {
    return new TradeNote(
        id,
        date,
        book,
        trade,
        state,
        contract,
        detail,
        known.until,
        known.pricedAt,
        terms,
        known.farewells,
        known.consent);
  }

  /** In place of a saved row with other terms, which it remembers. */
  TradeNote amending(TradeNote known, boolean hasEnded) {
    List<Trade> ended = hasEnded ? known.allStopped() : known.ended();
    List<Trade> amended = new ArrayList<>(known.allStopped());
    amended.removeAll(ended);
    // There must be room for the entry that comes twice, and for the row's own terms.
    amended = latest(amended, MOST_STOPPED - 2);
    List<Trade> all = new ArrayList<>(ended);
    amended.stream().findFirst().ifPresent(all::add);
    all.addAll(amended);
    return standingAs(known, latest(all, MOST_STOPPED - 1));
  }

  /** The other terms that it had before it was last cancelled or expired, and entered again. */
  List<Trade> ended() {
    return stopped.stream()
        .takeWhile(one -> Collections.frequency(stopped, one) == 1)
        .filter(one -> !one.isSameAs(trade))
        .toList();
  }

  private static <T> List<T> latest(List<T> all, int most) {
    return List.copyOf(all.subList(Math.max(0, all.size() - most), all.size()));
  }

  /** With the date and the book of a line. */
  TradeNote relabelled(TradeNote line) {
    return labelled(line.date, line.book);
  }

  TradeNote labelled(String newDate, String newBook) {
    return new TradeNote(
        id, newDate, newBook, trade, state, contract, detail, until, pricedAt, stopped, farewells,
        consent);
  }

  /** As its desk cancels it. */
  TradeNote cancelled() {
    return with(State.CANCELLED, contract, "").stopping(List.of(trade));
  }

  /** With more terms that are no amendment of it. Those of the other side are a reversal's. */
  TradeNote stopping(List<Trade> terms) {
    List<Trade> all = new ArrayList<>(stopped);
    for (Trade one : terms) {
      if (one.buying() == trade.buying() && all.stream().noneMatch(one::isSameAs)) {
        all.add(one);
      }
      if (all.size() > MOST_STOPPED) {
        all.removeFirst();
      }
    }
    return new TradeNote(
        id,
        date,
        book,
        trade,
        state,
        contract,
        detail,
        until,
        pricedAt,
        List.copyOf(all),
        farewells,
        consent);
  }

  /** With a saved row's spelling of the id, which is its key. */
  TradeNote under(String spelling) {
    return new TradeNote(
        spelling, date, book, trade, state, contract, detail, until, pricedAt, stopped, farewells,
        consent);
  }

  /** Whether these terms are no amendment of a row that has ended. */
  boolean stops(Trade terms) {
    return allStopped().stream().anyMatch(terms::isSameAs);
  }

  /** A cancelled row that was never entered as live may have come from a reversal. */
  private List<Trade> allStopped() {
    return cancelled().stopped.stream()
        .flatMap(
            one ->
                Stream.concat(
                    Stream.of(one), until == 0 ? one.reversed().stream() : Stream.empty()))
        .distinct()
        .toList();
  }

  TradeNote on(Trade terms) {
    return new TradeNote(
        id, date, book, terms, state, contract, detail, until, pricedAt, stopped, farewells,
        consent);
  }

  TradeNote at(@Nullable Long ratePpm) {
    return consenting(new RowConsent(ratePpm, consent.confirmed(), consent.token()));
  }

  TradeNote by(String token) {
    return consenting(new RowConsent(consent.ratePpm(), consent.confirmed(), token));
  }

  /** Whether its limit is lower than one under which that row may have been offered. */
  boolean paysLessThan(TradeNote known) {
    return trade.buying()
        && !Objects.equals(consent.ratePpm(), known.consent.ratePpm())
        && (known.consent.ratePpm() == null || consent.limitPpm() < known.consent.limitPpm());
  }

  TradeNote consenting(RowConsent next) {
    return new TradeNote(
        id, date, book, trade, state, contract, detail, until, pricedAt, stopped, farewells, next);
  }

  TradeNote owing(List<Farewell> all) {
    List<Farewell> latest = latest(all, MOST_FAREWELLS);
    return new TradeNote(
        id, date, book, trade, state, contract, detail, until, pricedAt, stopped, latest, consent);
  }

  /** Whether it has ended, or is with another counterparty than this one. */
  boolean hasLeft(int peer) {
    return isClosed() || trade.peer() != peer;
  }

  /** The last height at which this end may sign its open. */
  long lastHeight() {
    return until == 0 ? Long.MAX_VALUE : until;
  }

  /** Whether its contract has opened, so that the row can no longer be changed. */
  boolean isOpened() {
    return state == State.OPENED || state == State.OPENED_DIFFERENTLY;
  }

  /** Whether it has stopped, so that only a person can still open its trade. */
  boolean isClosed() {
    return state == State.CANCELLED || state == State.EXPIRED;
  }

  /** Whether it is a sale with no contract under way, which only an offer can move on. */
  boolean awaitsAnOffer() {
    return !trade.buying()
        && (state == State.WAITING || state == State.DIFFERS || state == State.RETRYING)
        && contract.isZero();
  }

  BlotterRow show(Names names) {
    BlotterRow.Builder row = BlotterRow.newBuilder();
    if (consent.ratePpm() instanceof Long ratePpm) {
      row.setAcceptRatePpm(ratePpm);
    }
    return row.setTradeId(id)
        .setTradeDate(date)
        .setBook(book)
        .setCounterparty(names.nameOf(trade.peer()))
        .setBuying(trade.buying())
        .setIndex(trade.index())
        .setPublisher(names.nameOf(trade.publisher()))
        .setMonth(trade.period().toString())
        .setLots(trade.lots())
        .setUnit(Forward.Unit.valueOf(trade.unit().name()))
        .setPrice(trade.price())
        .setOwnCollateral(trade.ownCollateral())
        .setTheirCollateral(trade.theirCollateral())
        .setState(state)
        .setDetail(detail)
        .setContract(TermsMapping.hex(contract))
        .build();
  }

  @Override
  public void write(Out out) {
    out.u8(consent.hasToken() ? FORMAT : WITHOUT_TOKEN);
    out.text(id).text(date).text(book).put(trade);
    out.u8(state.getNumber()).put(contract).text(detail).count(until).count(pricedAt);
    out.list(stopped).list(farewells).put(consent);
  }
}
