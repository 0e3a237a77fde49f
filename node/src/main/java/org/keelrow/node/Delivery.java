package org.keelrow.node;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.engine.MailClass;

/**
 * Some mail of one class, from one node, for one shard. The arithmetic of its signatures is done
 * once, by its party or by a spare thread that comes to it first, so one busy party can use several
 * cores.
 */
final class Delivery {
  private final Object sender;
  private final MailClass kind;
  private final List<Mail> mail;
  private final long bytes;
  private final Consumer<Mail> precheck;
  private final long arrivedNanos = ViewClock.now();
  private final AtomicBoolean begun = new AtomicBoolean();
  private volatile boolean checked;

  Delivery(Object sender, List<Mail> mail, long bytes, Consumer<Mail> precheck) {
    this.sender = sender;
    this.kind = MailClass.of(mail.getFirst().message());
    this.mail = mail;
    this.bytes = bytes;
    this.precheck = precheck;
  }

  Object sender() {
    return sender;
  }

  MailClass kind() {
    return kind;
  }

  int weight() {
    int weight = 0;
    for (Mail one : mail) {
      weight += Math.max(1, one.message().weight());
    }
    return weight;
  }

  List<Mail> mail() {
    return mail;
  }

  long bytes() {
    return bytes;
  }

  long arrivedNanos() {
    return arrivedNanos;
  }

  boolean isBegun() {
    return begun.get();
  }

  boolean isChecked() {
    return checked;
  }

  /** Leaves the arithmetic to the party, which does none for a repeat, unless it has begun. */
  boolean leaveUnchecked() {
    return !begun.getAndSet(true);
  }

  /** Does the arithmetic unless another call has begun it, and says whether this one did. */
  boolean check() {
    if (begun.getAndSet(true)) {
      return false;
    }
    mail.forEach(precheck);
    checked = true;
    return true;
  }
}
