package org.keelrow.deploy;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;

/** Asks a site's processes whether they serve. It goes through no proxy. */
public final class Readiness implements AutoCloseable {
  private static final int PATIENCE_MS = 1000;

  private final Transport transport = new Transport(Identity.generate(), null, 1);
  private final List<Endpoint> replicas;
  private final LedgerClient ledger;

  public Readiness(Site site) {
    this.replicas = site.homes().getFirst().config().ledger();
    this.ledger = new LedgerClient(transport, replicas, site.genesis().network());
  }

  /** A client of the site's ledger, which this object closes. */
  public LedgerClient ledger() {
    return ledger;
  }

  /** A replica has caught up; a keeper listens; a node has restored its parties and is current. */
  public boolean isReady(ProcessConfig process) {
    return switch (process.role()) {
      case LEDGER ->
          describe(process).filter(state -> state.role() != ReplicaState.Role.STARTING).isPresent();
      case KEEPER -> listens(process.listen());
      case NODE -> new LocalApi(process.nodeSettings()).isReady(PATIENCE_MS);
    };
  }

  /** What a replica says of itself. */
  public Optional<ReplicaState> describe(ProcessConfig replica) {
    Fingerprint own = Identity.read(replica.identity()).fingerprint();
    int index = replicas.stream().map(Endpoint::fingerprint).toList().indexOf(own);
    return index < 0 ? Optional.empty() : ledger.describe(index).join();
  }

  private static boolean listens(Address address) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(address.resolve(), PATIENCE_MS);
      return true;
    } catch (IOException down) {
      return false;
    }
  }

  @Override
  public void close() {
    ledger.close();
    transport.close();
  }
}
