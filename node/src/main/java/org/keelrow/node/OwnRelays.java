package org.keelrow.node;

import java.net.InetAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Problem;

/**
 * Keeps a serving node attached to its relays. Every node does so, since none can know that all
 * others can dial it.
 */
final class OwnRelays {
  private static final int TURNS_FOR_A_WARNING = 5;

  private final Host host;
  private final Peers peers;
  private final Address own;
  private volatile int turnsWithNone;

  OwnRelays(Host host, Peers peers) {
    this.host = host;
    this.peers = peers;
    this.own =
        Objects.requireNonNullElse(host.config().nodeSettings().address(), host.config().listen());
  }

  /** One thread calls it, about once a second. It does not block. */
  void turn() {
    long epoch = host.epoch();
    // A relay admits a node only once the ledger lists it.
    if (epoch > 0 && !host.accounts().isEmpty()) {
      peers.attachToRelays(epoch);
      turnsWithNone = peers.relays() == 0 ? turnsWithNone + 1 : 0;
    }
  }

  @Nullable Problem problem() {
    if (peers.relays() > 0 || host.accounts().isEmpty()) {
      return null;
    }
    if (!own.canBeDialled()) {
      return Problem.waitingFor("relays", "a relay, without which others cannot call it");
    }
    return turnsWithNone >= TURNS_FOR_A_WARNING
            && own.literal() instanceof InetAddress ip
            && ip.isSiteLocalAddress()
        ? Problem.warning("relays", "reaches no relay, so only its own network can call it")
        : null;
  }
}
