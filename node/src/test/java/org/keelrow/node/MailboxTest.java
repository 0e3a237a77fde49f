package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.message.ChannelMessage;

class MailboxTest {
  private final AtomicInteger checks = new AtomicInteger();

  @Test
  void checkedMailComesOutHoweverMuchIsUnread() {
    Mailbox mailbox = new Mailbox(() -> Mailbox.MOST_UNREAD, () -> false);
    Delivery delivery = delivery();
    mailbox.add(delivery);
    delivery.check();

    assertThat(mailbox.poll()).isNotNull();
    assertThat(checks).hasValue(1);
  }

  @Test
  void uncheckedMailStaysUntilThePartiesHaveReadWhatTheyWereGiven() {
    AtomicInteger unread = new AtomicInteger(Mailbox.MOST_UNREAD);
    Mailbox mailbox = new Mailbox(unread::get, () -> false);
    mailbox.add(delivery());
    assertThat(mailbox.poll()).isNull();
    assertThat(mailbox.hasMore()).isTrue();

    unread.decrementAndGet();
    assertThat(mailbox.poll()).isNotNull();
    assertThat(checks).hasValue(0);
  }

  @Test
  void aBurstIsLeftToSpareThreadsWhileThereAreAny() {
    AtomicBoolean spare = new AtomicBoolean(true);
    Mailbox mailbox = new Mailbox(() -> 0, spare::get);
    mailbox.add(delivery());
    assertThat(mailbox.poll()).isNotNull();

    List<Delivery> burst =
        Stream.generate(this::delivery).limit(Mailbox.FEWEST_SHARED + 1).toList();
    burst.forEach(mailbox::add);
    assertThat(mailbox.poll()).isNull();
    assertThat(mailbox.hasMore()).isFalse();
    burst.getFirst().check();
    assertThat(mailbox.poll()).isSameAs(burst.getFirst());
    assertThat(mailbox.poll()).isNull();
    spare.set(false);
    assertThat(mailbox.poll()).isSameAs(burst.get(1));
  }

  @Test
  void aSenderThatFillsItIsResumedOnceWhenThereIsRoom() {
    Mailbox mailbox = new Mailbox(() -> 0, () -> false);
    int added = 1;
    while (mailbox.add(new Delivery(List.of(), 1 << 16, _ -> {}))) {
      assertThat(++added).isLessThan(1000);
    }
    AtomicInteger resumed = new AtomicInteger();
    mailbox.whenRoom(resumed::incrementAndGet);
    mailbox.poll();
    assertThat(resumed).hasValue(0);
    while (--added > 0) {
      assertThat(mailbox.poll()).isNotNull();
    }
    assertThat(resumed).hasValue(1);

    // The shard may empty it between a refusal and the sender's request to be told.
    mailbox.whenRoom(resumed::incrementAndGet);
    assertThat(resumed).hasValue(2);
  }

  private Delivery delivery() {
    Mail mail = new Mail(1, 2, new ChannelMessage.Refuse(0, 1, List.of()));
    return new Delivery(List.of(mail), 1, _ -> checks.incrementAndGet());
  }
}
