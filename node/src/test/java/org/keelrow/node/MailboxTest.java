package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.message.ChannelMessage;

class MailboxTest {
  @Test
  void mailLeftUncheckedComesOutWithNoArithmeticDone() {
    AtomicInteger checks = new AtomicInteger();
    Mail mail = new Mail(1, 2, new ChannelMessage.Refuse(0, 1, List.of()));
    Delivery unchecked = new Delivery(List.of(mail), 1, _ -> checks.incrementAndGet());
    Delivery usual = new Delivery(List.of(mail), 1, _ -> checks.incrementAndGet());
    unchecked.leaveUnchecked();
    Mailbox mailbox = new Mailbox();
    mailbox.add(unchecked);
    mailbox.add(usual);

    assertThat(mailbox.poll()).isSameAs(unchecked);
    assertThat(checks).hasValue(0);
    assertThat(mailbox.poll()).isSameAs(usual);
    assertThat(checks).hasValue(1);
  }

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
