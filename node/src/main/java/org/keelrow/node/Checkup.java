package org.keelrow.node;

import java.time.Duration;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Store;

/** The checks by which a serving node learns that it, or a party on it, cannot do its job. */
final class Checkup implements AutoCloseable {
  private static final Duration TURN = Duration.ofSeconds(1);

  private final Host host;
  private final Saver saver;
  private final PartyChecks parties;
  private final OwnAddress address;
  private final Thread thread = Thread.ofPlatform().name("checkup").daemon().unstarted(this::run);

  Checkup(Host host, Submitter submitter, Saver saver, Transport transport, int keys) {
    this.host = host;
    this.saver = saver;
    this.parties = new PartyChecks(host, submitter, keys);
    this.address = new OwnAddress(host, submitter, transport);
  }

  /** Before the node first says that it serves, so that it never looks ready by mistake. */
  void start(Store store) {
    parties.start(store);
    address.start();
    host.problems().watch(this::quota).watch(this::keeperAway);
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        parties.turn();
        address.turn();
        Thread.sleep(TURN);
      }
    } catch (InterruptedException closed) {
      // The node has stopped.
    }
  }

  private @Nullable Problem quota() {
    return saver.isOverQuota()
        ? Problem.fault("quota", "is over its quota at its keepers, and opens nothing")
        : null;
  }

  private @Nullable Problem keeperAway() {
    String away =
        saver.keepersOutOfStep().stream()
            .map(keeper -> keeper.address().toString())
            .collect(Collectors.joining(", "));
    return away.isEmpty()
        ? null
        : Problem.warning("keeper_away", "has a keeper that is not in step, at " + away);
  }
}
