package org.keelrow.node;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.engine.MailClass;

/** The running totals behind {@link Host.Counters}. */
final class Tally {
  final LongAdder commands = new LongAdder();
  final LongAdder commandsOverloaded = new LongAdder();
  final LongAdder messagesSent = new LongAdder();
  final LongAdder messagesReceived = new LongAdder();
  final LongAdder messagesDropped = new LongAdder();
  final LongAdder recordsWritten = new LongAdder();
  final LongAdder bytesWritten = new LongAdder();
  final LongAdder submissions = new LongAdder();
  final LongAdder submissionsRefused = new LongAdder();
  final LongAdder renewals = new LongAdder();
  final SaveTimes saves = new SaveTimes(System::nanoTime);

  private final AtomicLongArray shed = new AtomicLongArray(MailClass.values().length);

  /** Messages were dropped because their sender was over its share. */
  void onShed(MailClass kind, int messages) {
    shed.addAndGet(kind.ordinal(), messages);
    messagesDropped.add(messages);
  }

  long shed(MailClass kind) {
    return shed.get(kind.ordinal());
  }

  Host.Counters read(long commandsWaiting) {
    return new Host.Counters(
        Ed25519.SCHEME.made(),
        Ed25519.SCHEME.checked(),
        commands.sum(),
        commandsOverloaded.sum(),
        commandsWaiting,
        messagesSent.sum(),
        messagesReceived.sum(),
        messagesDropped.sum(),
        recordsWritten.sum(),
        bytesWritten.sum(),
        submissions.sum(),
        submissionsRefused.sum(),
        renewals.sum());
  }
}
