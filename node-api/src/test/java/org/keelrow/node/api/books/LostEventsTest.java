package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.node.api.ScriptedHost.ALICE;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Archive;

/** Event n is in block n. The archive has 1 to 4 and 5 to 8, and the records have 9 to 12. */
class LostEventsTest extends ScriptedApiTestBase {
  private final List<Event> archived = new CopyOnWriteArrayList<>(events(1, 8));
  private volatile boolean arriving;

  @BeforeEach
  void archive() {
    host.archive =
        new Archive() {
          @Override
          public boolean mayHaveEventsOf(int account) {
            return true;
          }

          @Override
          public boolean readEvents(int account, long after, Predicate<Event> visitor) {
            return archived.stream().filter(event -> event.number() > after).allMatch(visitor);
          }

          @Override
          public void awaitEvents() {
            if (arriving) {
              throw Archive.notHere();
            }
          }
        };
    host.events = events(9, 12);
  }

  @Test
  void noListStepsOverAGap() {
    lose(8);
    assertRefused(ErrorCode.EXPIRED, () -> list(query()));
    assertThat(numbers(query().setPageSize(4))).containsExactly(1L, 2L, 3L, 4L);
    assertThat(numbers(query().setAfter(8))).containsExactly(9L, 10L, 11L, 12L);

    lose(4);
    assertRefused(ErrorCode.EXPIRED, () -> list(query()));
    assertThat(numbers(query().setFromHeight(11))).containsExactly(11L, 12L);
  }

  @Test
  void interestIsNotSummedOverAGap() {
    lose(8);
    PartyQuery alice = PartyQuery.newBuilder().setParty("alice").build();
    assertRefused(ErrorCode.EXPIRED, () -> operator.calls().getInterest(alice));
  }

  @Test
  void aDeskStillGetsTodaysPositionsButNoResult() {
    host.height = 12;
    BookQuery.Builder today = BookQuery.newBuilder().setParty("alice").setFrom("2020-01-01");
    lose(8);

    assertThat(operator.calls().getBook(today.build()).getResultUnknown()).isTrue();
  }

  @Test
  void theNewestEventsAreMissedToo() {
    host.events = List.of();
    assertThatThrownBy(() -> new EventRange(0, 12).read(host.views(ALICE), _ -> true))
        .hasMessageStartingWith("events 9 to 12 ");
  }

  @Test
  void daysThatEndInAGapAreRefused() {
    lose(8);
    // Block n is on the nth of January.
    var clock = new BlockClock(12, Instant.parse("2030-01-12T00:00:00Z"), 86_400_000);
    var all = new EventRange(0, 12);
    for (String from : List.of("", "2030-01-02", "2030-01-06")) {
      assertThatThrownBy(() -> all.within(from, "2030-01-06", host.views(ALICE), clock))
          .hasMessageStartingWith("events 5 to 8 ");
    }
    assertThat(all.within("", "2030-01-03", host.views(ALICE), clock).last()).isEqualTo(3);
    assertThat(all.within("2030-01-10", "", host.views(ALICE), clock).after()).isEqualTo(9);
  }

  @Test
  void noOpeningBalanceIsWorkedBackOverAGap() throws Exception {
    lose(8);
    assertThat(statementAfter(2)).contains("events 5 to 8 ").doesNotContain("OPENING_BALANCE");
  }

  @Test
  void aStatementNeedsOnlyTheEventsFromItsStart() throws Exception {
    lose(4);
    assertThat(statementAfter(4)).contains("CLOSING_BALANCE");
    assertThat(statementAfter(0)).contains("events 1 to 4 ");
  }

  @Test
  void eventsThatHaveYetToArriveAreNeitherSkippedNorCalledLost() throws Exception {
    lose(4);
    arriving = true;
    assertRefused(ErrorCode.NOT_READY, () -> list(query()));
    assertRefused(ErrorCode.NOT_READY, () -> list(query().setFromHeight(3)));
    assertThat(statementAfter(0)).contains("has yet to get").doesNotContain("OPENING_BALANCE");
    assertThat(statementAfter(4)).contains("CLOSING_BALANCE");
  }

  @Test
  void nothingComesFromBeforeAHeightThatWasStillAhead() {
    long cursor = list(query().setFromHeight(15)).getCursor();
    host.events = events(9, 16);
    assertThat(numbers(query().setFromHeight(15).setAfter(cursor))).containsExactly(15L, 16L);
  }

  private String statementAfter(long after) throws Exception {
    return http("/statement.csv?party=alice&after=" + after, host.operatorToken(), null).body();
  }

  private void lose(long last) {
    archived.removeAll(events(last - 3, last));
  }

  private static EventQuery.Builder query() {
    return EventQuery.newBuilder().setParty("alice");
  }

  private EventPage list(EventQuery.Builder query) {
    return operator.calls().listEvents(query.build());
  }

  private List<Long> numbers(EventQuery.Builder query) {
    return list(query).getEventsList().stream().map(PartyEvent::getNumber).toList();
  }

  private static List<Event> events(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(n -> new Event(n, n, Event.Kind.INTEREST, Hash.ZERO, Event.LEDGER, 1, 1, 0, ""))
        .toList();
  }
}
