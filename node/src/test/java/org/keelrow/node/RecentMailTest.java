package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.net.Fingerprint;

class RecentMailTest {
  private static final Fingerprint NODE = Fingerprint.of(new byte[Fingerprint.BYTES]);

  private long now;
  private final RecentMail recent = new RecentMail(() -> now);

  @Test
  void mailIsInDoubtFromJustBeforeItsNodeWasLastHeard() {
    byte[] late = {2};
    recent.add("hub", NODE, new byte[] {1});
    now += RecentMail.IN_FLIGHT.toNanos();
    recent.add("hub", NODE, late);
    recent.add("another route", NODE, new byte[] {3});
    now++;
    recent.onHeard(NODE);

    assertThat(recent.inDoubt("hub")).containsExactly(late);
  }

  @Test
  void itKeepsOnlySoMuchForSoLong() {
    byte[] frame = new byte[1 << 20];
    for (int i = 0; i < 100; i++) {
      recent.add("hub", NODE, frame);
    }
    assertThat(recent.inDoubt("hub")).hasSize((int) (RecentMail.MOST_BYTES >> 20) - 1);

    now += RecentMail.KEPT.toNanos() + 1;
    assertThat(recent.inDoubt("hub")).isEmpty();
  }
}
