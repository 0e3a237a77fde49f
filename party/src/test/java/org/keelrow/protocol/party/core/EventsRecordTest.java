package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;

class EventsRecordTest {
  private final List<Event> events = mixedEvents();

  @Test
  void eventsReadBackWhateverTheyShare() {
    assertThat(Journal.decode(EventsRecord.encode(events))).isEqualTo(events);
  }

  @Test
  void thePlainListOfEarlierReleasesReadsTheSame() {
    assertThat(Journal.decode(Records.begin(null).list(events).toBytes())).isEqualTo(events);
  }

  private static List<Event> mixedEvents() {
    Random dice = new Random(1);
    List<Event> events = new ArrayList<>();
    for (long number = 1000; number < 1200; number++) {
      Hash subject = new Hash(0, 0, 0, dice.nextInt(3));
      events.add(
          new Event(
              number,
              126 + dice.nextInt(4),
              Event.Kind.values()[dice.nextInt(3)],
              subject,
              dice.nextInt(3) - 1,
              dice.nextInt(),
              dice.nextInt(),
              dice.nextInt(),
              "why".repeat(dice.nextInt(3)),
              dice.nextBoolean() ? null : new Booking(subject, "T-1", 4, 5, 6, null),
              dice.nextBoolean()));
    }
    return events;
  }
}
