package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.node.api.ScriptedHost.BOB;

import java.time.Instant;
import java.time.YearMonth;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** Blocks 10 to 19 are on 1 January, blocks 20 to 29 on the 2nd, and so on up to the 6th. */
class BookDaysTest extends ScriptedApiTestBase {
  private static final Hash CONTRACT = Hash.ZERO;

  @BeforeEach
  void runSixDays() {
    for (int day = 1; day <= 6; day++) {
      noteTime(10 * day, "2030-01-0" + day + "T09:00:00Z");
    }
    host.height = 65;
    host.directory().apply(new Block(65, false, List.of(), List.of()));
  }

  @Test
  void anOpenThatCameLateIsInTheBookFromTheDayThatItWasSigned() {
    host.events = List.of(opened(41, 20, false), ended(1000, 55));
    assertThat(openLots()).containsExactly(0.0, 10.0, 10.0, 10.0, 0.0);
    assertThat(book(2).getDoubtsList()).isEmpty();
  }

  @Test
  void aForwardIsClosedOnTheDayThatItMaturesHoweverLateItIsPaid() {
    host.events = List.of(opened(11, 0, false), ended(31, 55));
    assertThat(IntStream.rangeClosed(1, 5).map(day -> book(day).getTotal().getContractsClosed()))
        .containsExactly(0, 0, 1, 0, 0);
  }

  @Test
  void aDoubtIsInTheCsvEvenIfThatHasNoOtherRow() {
    host.events = List.of(opened(41, 0, true), ended(1000, 55));
    assertThat(book(2).getContractsInDoubt()).isOne();
    assertThat(operator.calls().getBook(query(2).setAsCsv(true).build()).getCsv().lines())
        .hasSize(2)
        .last()
        .asString()
        .contains(book(2).getDoubts(0));
    assertThat(book(5).getDoubtsList()).isEmpty();
  }

  @Test
  void soIsAClockThatHasGoneBack() {
    noteTime(64, "2030-01-04T23:00:00Z");
    assertThat(book(4).getDoubtsList()).singleElement().asString().contains("clock");
    assertThat(book(1).getDoubtsList()).isEmpty();
  }

  @Test
  void interestHasTheSameDays() {
    host.events = List.of(interest(1, 19), interest(2, 20), interest(3, 29));
    PartyQuery alice = PartyQuery.newBuilder().setParty("alice").build();
    assertThat(operator.calls().getInterest(alice).getByDayList())
        .extracting(InterestReport.Line::getBegan, InterestReport.Line::getEarned)
        .containsExactly(tuple("2030-01-01T00:00:00Z", 1L), tuple("2030-01-02T00:00:00Z", 2L));
  }

  private void noteTime(long height, String time) {
    host.directory().times().add(new Status.Time(height, Instant.parse(time).toEpochMilli()));
  }

  private List<Double> openLots() {
    return IntStream.rangeClosed(1, 5)
        .mapToObj(
            day -> book(day).getRowsList().stream().mapToDouble(row -> row.getLotsBought()).sum())
        .toList();
  }

  private Book book(int day) {
    return operator.calls().getBook(query(day).build());
  }

  private static BookQuery.Builder query(int day) {
    return BookQuery.newBuilder().setParty("alice").setTo("2030-01-0" + day);
  }

  private static Event interest(long number, long height) {
    return new Event(number, height, Event.Kind.INTEREST, Hash.ZERO, Event.LEDGER, 1, 1, 0, "");
  }

  private static Event opened(long height, long delay, boolean orEarlier) {
    return new Event(
        1,
        height,
        Event.Kind.CONTRACT_OPENED,
        CONTRACT,
        Event.LEDGER,
        0,
        0,
        1,
        "",
        null,
        orEarlier,
        null,
        null,
        delay);
  }

  private static Event ended(long cutOff, long height) {
    var terms =
        new ForwardTerms(
            Side.FIRST,
            "C5",
            2,
            PricingDates.weekdaysOf(YearMonth.of(2029, 12)),
            cutOff,
            10,
            LotUnit.DAY,
            2_000_00,
            1,
            9_000_00,
            9_000_00,
            new Waits(2, cutOff + 2));
    var strip = new StripTerms(terms, List.of());
    var former =
        new Former.Contract(
            terms.rules(), terms.toBlob(), Side.FIRST, strip.opening().toBlob(), 0, height);
    var booking = new Booking(CONTRACT, "", BOB, 0, 0, null);
    return new Event(
        2,
        height,
        Event.Kind.CONTRACT_ENDED,
        CONTRACT,
        Event.LEDGER,
        0,
        0,
        0,
        "",
        booking,
        false,
        null,
        former);
  }
}
