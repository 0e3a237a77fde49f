package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MailboxTest {
  @Test
  void aSenderThatFillsItIsResumedOnceWhenThereIsRoom() {
    Mailbox mailbox = new Mailbox();
    int added = 1;
    while (mailbox.add(new Delivery(List.of(), 1 << 16, _ -> {}))) {
      assertThat(++added).isLessThan(1000);
    }
    AtomicInteger resumed = new AtomicInteger();
    mailbox.whenRoom(resumed::incrementAndGet);
    mailbox.poll();
    assertThat(resumed).hasValue(0);
    while (!mailbox.isEmpty()) {
      mailbox.poll();
    }
    assertThat(resumed).hasValue(1);

    // The shard may empty it between a refusal and the sender's request to be told.
    mailbox.whenRoom(resumed::incrementAndGet);
    assertThat(resumed).hasValue(2);
  }
}
