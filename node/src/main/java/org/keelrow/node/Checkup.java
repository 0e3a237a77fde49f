package org.keelrow.node;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.protocol.store.Store;

/** The checks by which a serving node learns that it, or a party on it, cannot do its job. */
final class Checkup implements AutoCloseable {
  private static final Duration TURN = Duration.ofSeconds(1);

  private final Host host;
  private final KeepersCheck keepers;
  private final PartyChecks parties;
  private final OwnAddress address;
  private final Peers peers;
  private final NodeVitals vitals;
  private final KeysCheck keysCheck;
  private final PartiesFile partiesFile;
  private final Thread thread = Thread.ofPlatform().name("checkup").daemon().unstarted(this::run);

  Checkup(Host host, Submitter submitter, KeepersCheck keepers, NodeVitals vitals, int keys) {
    this.host = host;
    this.keepers = keepers;
    this.vitals = vitals;
    this.peers = vitals.peers();
    this.parties = new PartyChecks(host, submitter, peers.self(), keys);
    this.address = new OwnAddress(host, submitter, peers);
    this.keysCheck = new KeysCheck(host);
    this.partiesFile = new PartiesFile(host, keys);
  }

  /** Before the node first says that it serves, so that it never looks ready by mistake. */
  void start(Store store) {
    parties.start(store);
    address.start();
    OwnRelays relays = new OwnRelays(host, peers);
    peers.everySecond(relays::turn);
    host.problems()
        .watch(relays::problem)
        .watch(vitals.saves()::problem)
        .watch(vitals::overload)
        .watch(vitals.silences()::problem);
    keysCheck.turn();
    partiesFile.update();
    host.problems().watch(keysCheck::problem);
    keepers.reportTo(host.problems());
    thread.start();
  }

  boolean isUnfit() {
    return parties.isUnfit();
  }

  void useStandby(@Nullable Address other) {
    address.useStandby(other);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        parties.turn();
        keysCheck.turn();
        partiesFile.update();
        if (host.health().state() == Host.State.SERVING) {
          vitals.silences().turn(host.accounts());
        }
        address.turn();
        Thread.sleep(TURN);
      }
    } catch (InterruptedException closed) {
      // The node has stopped.
    }
  }
}
