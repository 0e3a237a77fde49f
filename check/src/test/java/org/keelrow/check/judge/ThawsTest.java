package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.check.record.Entry;

class ThawsTest {
  private final History plain = new History(Lies.plus());
  private final Order open = plain.done(Request::hasOpen).getFirst();
  private final String id = open.contract();
  private final long confirmed = new Replay(plain, open).lastConfirmed();

  @Test
  void onlyTheUnconfirmedVersionsBelowAThawAreInDoubt() {
    var thawed =
        PartyEvent.newBuilder()
            .setKind(PartyEvent.Kind.CONTRACT_THAWED)
            .setSubject(id)
            .setAmount(confirmed + 64);
    Entry last =
        plain.entries.stream()
            .filter(entry -> entry.answer() instanceof EventPage)
            .toList()
            .getLast();
    var read =
        new Entry(
            last.call(),
            last.sent(),
            last.answered(),
            last.query(),
            EventPage.newBuilder().addEvents(thawed).build(),
            "");
    Thaws thaws = new Thaws(new History(Lies.plus(read)));

    assertThat(
            LongStream.of(0, 2, 64, 66)
                .map(above -> thaws.certain(id, confirmed + above) - confirmed))
        .containsExactly(0L, 0L, 64L, 66L);
    assertThat(new Thaws(plain).certain(id, confirmed + 2)).isEqualTo(confirmed + 2);
  }
}
