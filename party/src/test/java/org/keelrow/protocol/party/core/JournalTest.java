package org.keelrow.protocol.party.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

class JournalTest {
  @Test
  void anEventThatAScanMissesIsNotSkipped() {
    assertThat(read(List.of(List.of(1, 3), List.of(1, 2, 3)))).containsExactly(1L, 2L, 3L);
    assertThat(read(List.of(List.of(2), List.of(1, 2, 4), List.of(1, 2, 3, 4))))
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void lostEventsAreNotSteppedOver() {
    assertThatThrownBy(() -> read(List.of(List.of(7, 8), List.of(7, 8))))
        .hasMessageStartingWith("events 1 to 6 ");
  }

  @Test
  void aReaderOfWhatIsKeptStepsOverAGapThatASecondScanFindsToo() {
    List<Long> numbers = new ArrayList<>();
    Store store = storeOf(List.of(List.of(7, 8), List.of(7, 8)));
    Journal.readKept(store, 0, 0, event -> numbers.add(event.number()));
    assertThat(numbers).containsExactly(7L, 8L);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "nothing at a hub,  0,  0,   , 0, false, false",
    "nothing at an end, 0,  0,  0, 0, false, false",
    "principal,         5,  0,   , 0, false, true",
    "interest,          0, -5,   , 0, false, true",
    "a lost stake,      0,  0, -5, 0, false, true",
    "a reserve,         0,  0,  0, 5, false, true",
    "a write-off,       0,  0,   , 0, true,  true"
  })
  void aProxyOfNoCertainBlockSaysSoUnlessItBooksNothing(
      String books,
      long amount,
      long interest,
      @Nullable Long gain,
      long reserve,
      boolean unpaid,
      boolean orEarlier) {
    Journal journal = new Journal(PartyState.load(storeOf(List.of()), 0), new LedgerTime());
    Booking booking = gain == null ? null : new Booking(Hash.ZERO, "", 1, gain, reserve, null);
    String text = unpaid ? Event.UNPAID : "";
    journal.doubtDates(true);
    journal.money(Event.Kind.PROXY_PAID, Hash.ZERO, 0, 0, interest, amount, text, booking);
    List<Write> writes = new ArrayList<>();
    journal.flush(0, writes);

    assertThat(Journal.decode(requireNonNull(writes.getFirst().value())))
        .map(Event::orEarlier)
        .as(books)
        .containsExactly(orEarlier);
  }

  private static List<Long> read(List<List<Integer>> scans) {
    List<Long> numbers = new ArrayList<>();
    Journal.read(storeOf(scans), 0, 0, event -> numbers.add(event.number()));
    return numbers;
  }

  /** A store whose scans see these events, in turn. */
  private static Store storeOf(List<List<Integer>> scans) {
    Iterator<List<Integer>> seen = scans.iterator();
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return null;
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        for (long number : seen.next()) {
          byte[] key = Records.key(0, Records.Kind.EVENTS, number);
          Event event = new Event(number, 1, Event.Kind.DEPOSITED, Hash.ZERO, 0, 1, 0, 1, "");
          if (Arrays.compareUnsigned(key, from) >= 0
              && !visitor.test(key, Records.begin(null).list(List.of(event)).toBytes())) {
            return;
          }
        }
      }
    };
  }
}
