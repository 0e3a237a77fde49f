package org.keelrow.deploy;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;

/** Who the ledger's replicas are, as a machine knows or can find out. */
public record LedgerSeats(Site site) {
  /** What that process here knows which has heard of the latest change. */
  public KnownSeats known() {
    return site.homes().stream()
        .map(home -> KnownSeats.of(home.config()))
        .max(Comparator.comparingLong(known -> known.seats().version()))
        .orElseThrow(() -> new DeployException(site.folder() + " holds no process."));
  }

  /** A config that names this replica at its present place, if the seats have changed. */
  ProcessConfig listedInFull(Home home, Endpoint replica) {
    ProcessConfig config = home.config();
    Seats seats = KnownSeats.of(config).seats();
    if (seats.of(replica.fingerprint()).isEmpty() || seats.replicas().equals(config.ledger())) {
      return config;
    }
    return config.withLedger(
        seats.replicas(),
        seats.of(home.endpoint().fingerprint()).map(Seats.Seat::number).orElse(config.seat()));
  }

  /**
   * Whether this replica is one of a bare majority that serve, among those that this machine knows.
   */
  public boolean isNeeded(Endpoint replica) {
    List<Endpoint> all = known().seats().replicas();
    try (var transport = new Transport(Identity.generate(), null, 1);
        var client = new LedgerClient(transport, all, site.genesis().network())) {
      var states = IntStream.range(0, all.size()).mapToObj(client::describe).toList();
      List<Endpoint> serving =
          IntStream.range(0, all.size())
              .filter(
                  i ->
                      states
                          .get(i)
                          .join()
                          .filter(state -> state.role() != ReplicaState.Role.STARTING)
                          .isPresent())
              .mapToObj(all::get)
              .toList();
      return Rewiring.lists(serving, replica) && serving.size() == all.size() / 2 + 1;
    }
  }

  /** Those that the ledger names now or, if it does not say, that this machine knows. */
  Seats ask(Invitation invitation) {
    boolean isMember = site.exists() && !site.homes().isEmpty();
    Seats known = isMember ? known().seats() : Seats.founding(invitation.ledger());
    List<Endpoint> asked =
        Stream.concat(known.replicas().stream(), invitation.ledger().stream()).distinct().toList();
    try (var transport = new Transport(Identity.generate(), null, 1);
        var client =
            new LedgerClient(transport, asked, GenesisFile.read(invitation.genesis()).network())) {
      try {
        return client.seats().join();
      } catch (CompletionException noQuorum) {
        // A replica may have to be replaced before there can be one again.
        return Stream.concat(
                Stream.of(known),
                IntStream.range(0, asked.size()).mapToObj(client::seats).toList().stream()
                    .flatMap(reply -> reply.join().stream()))
            .max(Comparator.comparingLong(Seats::version))
            .orElseThrow();
      }
    }
  }
}
