package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.engine.MailClass;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;

class MailboxTest {
  private static final Message FUNDING = new ChannelMessage.Refuse(0, 1, List.of());
  private static final Message NEW = new ContractMessage.Ping(Hash.ZERO, true);

  private final Mailbox plain = new Mailbox(() -> 0, 1, () -> false, _ -> {});
  private final AtomicInteger checks = new AtomicInteger();

  @Test
  void checkedMailHasAHigherLimitOnWhatIsUnread() {
    AtomicInteger unread = new AtomicInteger(Mailbox.MOST_UNREAD_IF_CHECKED);
    Mailbox mailbox = new Mailbox(unread::get, 1, () -> false, _ -> {});
    Delivery delivery = delivery();
    mailbox.add(delivery);
    delivery.check();
    assertThat(mailbox.poll()).isNull();

    unread.decrementAndGet();
    assertThat(mailbox.poll()).isNotNull();
    assertThat(checks).hasValue(1);
  }

  @Test
  void uncheckedMailStaysUntilThePartiesHaveReadWhatTheyWereGiven() {
    AtomicInteger unread = new AtomicInteger(Mailbox.MOST_UNREAD);
    Mailbox mailbox = new Mailbox(unread::get, 1, () -> false, _ -> {});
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
    Mailbox mailbox = new Mailbox(() -> 0, 2, spare::get, _ -> {});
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
  void aSenderThatFillsAClassIsResumedOnceWhenThereIsRoom() {
    int added = fill("hub", FUNDING);
    AtomicInteger resumed = new AtomicInteger();
    plain.whenRoom("hub", MailClass.FUNDING, resumed::incrementAndGet);
    plain.poll();
    assertThat(resumed).hasValue(0);
    while (--added > 0) {
      assertThat(plain.poll()).isNotNull();
    }
    assertThat(resumed).hasValue(1);

    // The shard may empty it between a refusal and the sender's request to be told.
    plain.whenRoom("hub", MailClass.FUNDING, resumed::incrementAndGet);
    assertThat(resumed).hasValue(2);
  }

  @Test
  void aFloodUsesUpOnlyItsSendersShareOfItsClass() {
    fill("flooder", NEW);
    plain.add(delivery("flooder", FUNDING, 1));
    plain.add(delivery("bystander", NEW, 1));

    assertThat(plain.isOverItsShare("flooder", MailClass.FUNDING)).isFalse();
    assertThat(plain.isOverItsShare("bystander", MailClass.NEW)).isFalse();
  }

  @Test
  void aRepaymentAndABystanderWaitBehindNoFlood() {
    addMany("flooder", NEW);
    Delivery bystander = delivery("bystander", NEW, 1);
    Delivery repayment = delivery("flooder", FUNDING, 1);
    plain.add(bystander);
    plain.add(repayment);

    assertThat(Stream.generate(plain::poll).limit(Mailbox.MOST_UNREAD + 4))
        .contains(bystander, repayment);
  }

  @Test
  void newWorkKeepsItsShareBesideEndlessFunding() {
    addMany("hub", FUNDING);
    addMany("hub", NEW);
    long before = plain.waiting(MailClass.NEW);
    for (int i = 0; i < 500; i++) {
      plain.poll();
    }
    assertThat(before - plain.waiting(MailClass.NEW)).isBetween(99L, 101L);
  }

  private void addMany(String sender, Message message) {
    for (int i = 0; i < 1000; i++) {
      plain.add(delivery(sender, message, 1));
    }
  }

  private int fill(String sender, Message message) {
    int added = 0;
    while (!plain.isOverItsShare(sender, MailClass.of(message))) {
      plain.add(delivery(sender, message, 1 << 16));
      assertThat(++added).isLessThan(1000);
    }
    return added;
  }

  private Delivery delivery() {
    return delivery("hub", FUNDING, 1);
  }

  private Delivery delivery(String sender, Message message, long bytes) {
    return new Delivery(
        sender, List.of(new Mail(1, 2, message)), bytes, _ -> checks.incrementAndGet());
  }
}
