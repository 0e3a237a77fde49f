package org.keelrow.ledger.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Whoever holds the identities of some replicas, and so speaks for their operators. Its calls
 * block.
 */
public final class Operator implements AutoCloseable {
  /** A replica, with its own identity. */
  public record Key(Endpoint replica, Identity identity) {}

  private final List<Transport> transports = new ArrayList<>();
  private final List<LedgerClient> clients = new ArrayList<>();

  /** The first replica does the work, and the others only approve. */
  public Operator(List<Key> keys, Network network) {
    for (Key key : keys) {
      transports.add(new Transport(key.identity(), null, 1));
      clients.add(new LedgerClient(transports.getLast(), List.of(key.replica()), network));
    }
  }

  /** A client of the first replica. */
  public LedgerClient ledger() {
    return clients.getFirst();
  }

  /**
   * Puts the latest edition in force, and names, changes or retires these issuers.
   *
   * @throws Refused with {@code NEEDS_APPROVAL} if other operators have yet to ask for the same
   */
  public Status.Rules upgrade(List<NamedIssuer> issuers) {
    return approve(client -> client.upgrade(issuers));
  }

  /** Asks one replica after another for a change, until it has approvals enough. */
  <T> T approve(Function<LedgerClient, CompletableFuture<T>> change) {
    Refused last = null;
    for (LedgerClient client : clients) {
      try {
        return change.apply(client).join();
      } catch (CompletionException e) {
        if (!(Replicas.cause(e) instanceof Refused why)) {
          throw e;
        }
        // One that has just stopped must not keep the rest from being asked.
        if (why.code() != Refusal.NEEDS_APPROVAL
            && (last == null || why.code() != Refusal.OVERLOADED)) {
          throw why;
        }
        last = last != null && last.code().isTransient() ? last : why;
      }
    }
    throw requireNonNull(last);
  }

  @Override
  public void close() {
    clients.forEach(LedgerClient::close);
    transports.forEach(Transport::close);
  }
}
