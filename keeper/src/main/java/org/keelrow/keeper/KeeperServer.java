package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Scrape;
import org.keelrow.net.Transport;

/** A keeper's backup service: holds the logs of the nodes that it serves. */
public final class KeeperServer implements AutoCloseable {
  /** How it listens for the nodes and keepers that it knows. */
  interface Listening {
    Transport.Listener listen(
        Transport transport, Address address, Predicate<Fingerprint> known, FrameHandler handler);
  }

  private final Transport transport;
  private final DamagedFiles damaged;
  private final Vault vault;
  private final SyncLoop loop;
  private final Peers peers;
  private final Histories histories;
  private final HistoryCalls calls;
  private final Quotas quotas;
  private final Refills refills;
  private final SealCheck sealCheck;
  private final Uploads uploads = new Uploads();
  private final Transport.Listener listener;

  /**
   * Recovers the data folder and starts to serve. The transport is for dialling other keepers, and
   * closing the server closes it too.
   *
   * @throws IllegalArgumentException if a node is listed with two logs
   */
  public KeeperServer(
      Transport transport, Address listen, Path data, List<Served> nodes, Limits limits)
      throws IOException {
    this(transport, listen, data, nodes, limits, Transport::listen);
  }

  KeeperServer(
      Transport transport,
      Address listen,
      Path data,
      List<Served> nodes,
      Limits limits,
      Listening listening)
      throws IOException {
    Roster roster = Roster.of(nodes);
    this.transport = transport;
    damaged = new DamagedFiles(data);
    damaged.setAside();
    vault = new Vault(data, limits);
    loop = new SyncLoop(vault, transport.identity());
    quotas = new Quotas(vault, log -> histories().bytes(log), loop, () -> peers().roster(), data);
    peers = new Peers(transport, vault, loop, quotas, damaged);
    peers.use(roster);
    histories = new Histories(transport, data, vault, loop, peers);

    quotas.start();
    refills = new Refills(vault, loop, quotas, log -> peers.roster().isGuest(log));
    Passes passes = new Passes(transport.identity().fingerprint(), peers::roster);
    calls =
        new HistoryCalls(
            histories, passes, new Requests(vault, loop, peers, passes, uploads, refills, quotas));
    var fair = new FairReads(loop.transport().scheduler(), passes.before(calls));
    listener = listening.listen(loop.transport(), listen, peers::admits, fair);
    loop.start(
        () -> {
          peers.tick(histories::isWhole);
          vault.tick();
        });
    sealCheck = new SealCheck(vault, loop, peers::isWaitedFor);
    histories.start(quotas);
  }

  public Endpoint endpoint() {
    return listener.endpoint();
  }

  /** Changes which nodes it serves, or their other keepers. It deletes no records. */
  public void serve(List<Served> nodes) {
    serve(nodes, List.of());
  }

  void serve(List<Served> nodes, List<Served> admitted) {
    Roster roster = Roster.of(nodes, admitted);
    loop.execute(() -> peers.use(roster));
  }

  /** Whether it has caught up with this log since it started, and so votes. */
  public boolean isCurrent(Fingerprint log) {
    return loop.call(() -> peers.log(log) instanceof Peers.ServedLog served && served.isCurrent());
  }

  @Override
  public void close() throws IOException {
    sealCheck.close();
    histories.close();
    listener.close();
    calls.close();
    quotas.close();
    refills.close();
    peers.close();
    loop.close();
    transport.close();
    uploads.close();
    vault.close();
  }

  List<GuestCare.Log> guestsLogs() {
    return loop.call(
        () ->
            peers.logs().stream()
                .filter(log -> peers.roster().isGuest(log.id))
                .map(
                    log ->
                        new GuestCare.Log(
                            log.id,
                            log.isCurrent(),
                            log.replica.members().all(),
                            log.acceptor.silentPeers()))
                .toList());
  }

  /** Also of a log that it no longer serves. */
  @Nullable Seal lastSeal(Fingerprint log) {
    return loop.call(() -> Optional.ofNullable(vault.lastSeal(log))).orElse(null);
  }

  LogProblems problems() {
    return new LogProblems(loop, peers, quotas);
  }

  Histories histories() {
    return histories;
  }

  void report(Scrape scrape) {
    new Figures(loop, peers, quotas).addTo(scrape);
  }

  void takeBackReadableFiles() throws IOException, InterruptedException {
    damaged.takeBack(vault, loop, peers.roster().byLog().keySet());
  }

  Quotas quotas() {
    return quotas;
  }

  Vault vault() {
    return vault;
  }

  SyncLoop loop() {
    return loop;
  }

  Peers peers() {
    return peers;
  }
}
