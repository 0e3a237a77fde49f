package org.keelrow.deploy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Edition;

/** Asks a site's processes whether they serve. It goes through no proxy. */
public final class Readiness implements AutoCloseable {
  private final Transport transport = new Transport(Identity.generate(), null, 1);
  private final List<Endpoint> replicas;
  private final LedgerClient ledger;

  public Readiness(Site site) {
    this(site, Invitation.of(site).ledger());
  }

  public Readiness(Site site, List<Endpoint> replicas) {
    this.replicas = replicas;
    this.ledger = new LedgerClient(transport, replicas, site.genesis().network());
  }

  /** A client of the site's ledger, which this object closes. */
  public LedgerClient ledger() {
    return ledger;
  }

  /**
   * Whether a start is over: a replica has caught up, halted or found that it has no seat, a keeper
   * answers, or a node can carry out commands. A keeper may still wait for its peers, and any
   * process may have a fault.
   */
  public boolean hasStarted(ProcessConfig process) {
    return switch (process.role()) {
      case LEDGER ->
          describe(process).filter(state -> state.role() != ReplicaState.Role.STARTING).isPresent()
              || Monitor.ask(process).stream()
                  .flatMap(report -> report.problems().stream())
                  .anyMatch(
                      problem ->
                          problem.kind() == Problem.Kind.FAULT
                              || problem.cause().equals(Seats.NO_SEAT));
      case KEEPER -> Monitor.ask(process).isPresent();
      case NODE ->
          Monitor.ask(process)
              .filter(
                  report ->
                      report.problems().stream().noneMatch(p -> p.kind() == Problem.Kind.WAITING))
              .isPresent();
    };
  }

  /** What a replica says of itself. */
  public Optional<ReplicaState> describe(ProcessConfig replica) {
    return ask(replica, ledger::describe);
  }

  /** The rules that a replica follows. */
  public Optional<Edition> edition(ProcessConfig replica) {
    return ask(replica, ledger::editions).map(Editions::inForce);
  }

  private <T> Optional<T> ask(
      ProcessConfig replica, IntFunction<CompletableFuture<Optional<T>>> question) {
    Fingerprint own = Identity.read(replica.identity()).fingerprint();
    int index = replicas.stream().map(Endpoint::fingerprint).toList().indexOf(own);
    return index < 0 ? Optional.empty() : question.apply(index).join();
  }

  @Override
  public void close() {
    ledger.close();
    transport.close();
  }
}
