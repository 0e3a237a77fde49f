package org.keelrow.cli.network;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Monitor;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** A client of one replica on this machine, with that replica's own identity. */
final class ReplicaOperator implements AutoCloseable {
  private static final int KEEPERS_WAIT_S = 15;

  final LedgerClient ledger;
  private final Transport transport;

  /** Picks a replica that has a seat and is not leaving, and prefers one that runs. */
  ReplicaOperator(Site site, List<Endpoint> leaving) {
    Seats seats = new LedgerSeats(site).known().seats();
    Home replica =
        site.homes().stream()
            .filter(home -> home.config().role() == ProcessConfig.Role.LEDGER)
            .filter(
                home ->
                    Rewiring.lists(seats.replicas(), home.endpoint())
                        && !Rewiring.lists(leaving, home.endpoint()))
            .max(Comparator.comparing(home -> Monitor.ask(home.config()).isPresent()))
            .orElseThrow(
                () ->
                    Failure.refused(
                        site.folder()
                            + " has no replica that has a seat and keeps it. Run it where one is."));
    this.transport = new Transport(Identity.read(replica.config().identity()), null, 1);
    this.ledger =
        new LedgerClient(transport, List.of(replica.endpoint()), site.genesis().network());
  }

  /** Gives keepers that are starting a while to follow the ledger. */
  void awaitKeepers() throws InterruptedException {
    for (int second = 0; ; second++) {
      try {
        ledger.requireKeepers().join();
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof Refused why) || why.code() != Refusal.NOT_READY) {
          throw e;
        } else if (second == KEEPERS_WAIT_S) {
          throw Failure.refused(
              "Nothing was changed, since "
                  + why.detail()
                  + ". Upgrade and start them or, if they are gone, give --without-absent.");
        }
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  static Failure failure(Refused why) {
    return why.code().isTransient()
        ? new Failure(
            Failure.Exit.UNAVAILABLE,
            "It may not be done, since " + why.detail() + ". It is safe to run this again.")
        : Failure.refused("Nothing was changed, since " + why.detail() + ".");
  }

  @Override
  public void close() {
    ledger.close();
    transport.close();
  }
}
