package org.keelrow.check.faults;

import java.time.Duration;
import java.util.function.Consumer;
import org.keelrow.check.clients.Tasks;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;

/** Faults that someone else causes, as the check sees them: times when a process is not ready. */
final class Onlooker implements Faults {
  private static final int PROBE_GAP_MS = 250;

  private final RemoteNetwork network;
  private final RecordFile record;
  private final Consumer<String> log;

  Onlooker(RemoteNetwork network, RecordFile record, Consumer<String> log) {
    this.network = network;
    this.record = record;
    this.log = log;
  }

  @Override
  public void run(Duration length) {
    long began = System.nanoTime();
    Tasks.forEach(
        network.names(),
        process -> {
          boolean wasReady = true;
          while (System.nanoTime() - began < length.toNanos()) {
            if (network.isReady(process) != wasReady) {
              wasReady = !wasReady;
              String change = process + (wasReady ? " is ready again" : " is not ready");
              log.accept(change);
              record.note(Entry.FAULT, change);
            }
            Tasks.sleep(PROBE_GAP_MS);
          }
        });
    if (!Tasks.await(Testbed.PATIENCE, network::isWhole)) {
      record.note(Entry.TROUBLE, "the network did not come back");
    } else {
      record.note(Entry.WHOLE, "");
    }
  }

  /** From here a crash looks like any other fault, so only one that lasts is noted. */
  @Override
  public void noteCrashes() {
    if (!Tasks.await(Testbed.PATIENCE, network::isWhole)) {
      record.note(Entry.TROUBLE, "the network was not whole at the end");
    }
  }
}
