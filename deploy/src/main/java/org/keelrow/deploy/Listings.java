package org.keelrow.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Address;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.NodeData;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

/** What a command needs to know from the ledger's directory. */
public final class Listings {
  private static final int PATIENCE_SECONDS = 10;

  private Listings() {}

  /** Every party's profile, or nothing if the ledger does not say in time. */
  static Optional<List<Profile>> ask(Invitation network, @Nullable Address proxy) {
    return all(network, proxy).map(all -> all.stream().map(Status.Listing::profile).toList());
  }

  static Optional<List<Status.Listing>> all(Invitation network, @Nullable Address proxy) {
    var first = new CompletableFuture<Optional<List<Status>>>();
    try (var transport = new Transport(Identity.generate(), proxy, 1);
        var ledger =
            new LedgerClient(
                transport, network.ledger(), GenesisFile.read(network.genesis()).network());
        var _ = ledger.follow(List.of(), block -> first.complete(Optional.of(block.statuses())))) {
      return first
          .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, SECONDS)
          .join()
          .map(Listings::listingsIn);
    }
  }

  /**
   * Why a copy of a node must sign no line that names its identity.
   *
   * @param barsOwnKeepers whether it must not name it to the keepers of its own machine either
   */
  public record Doubt(String reason, boolean barsOwnKeepers) {}

  /**
   * Any folder may be a standby, a backup or an image from before a change of identity, and only
   * the ledger knows which of two is the later. One that was just planned asks nothing, since its
   * ledger need not run yet. A machine that is down can still give its only copy of a node to its
   * own keepers, if that displaces no other identity.
   */
  public static Optional<Doubt> doubtAboutIdentityOf(Home copy, Rewiring machine) {
    ProcessConfig config = copy.config();
    if (config.standby() == null && isJustPlanned(config)) {
      return Optional.empty();
    }
    var network = new Invitation(config.genesis(), KnownSeats.of(config).seats().replicas());
    Optional<List<Profile>> all = ask(network, config.proxy());
    if (all.isEmpty()) {
      return Optional.of(
          new Doubt(
              "The ledger did not say whether the identity of "
                  + copy.name()
                  + " is its latest. Check that the ledger runs, and repeat this.",
              config.standby() != null || machine.hasAnotherIdentityFor(copy.asServed())));
    }
    Set<String> parties = Set.copyOf(copy.parties());
    List<Hash> listedAt =
        all.get().stream().filter(one -> parties.contains(one.name())).map(Profile::node).toList();
    Hash own = In.decode(copy.endpoint().fingerprint().bytes(), Hash::read);
    return listedAt.isEmpty() || listedAt.contains(own)
        ? Optional.empty()
        : Optional.of(
            new Doubt(
                copy.name()
                    + " has an identity that was replaced. Copy identity.pem, party.keys and log.id"
                    + " here from its latest copy, or run 'keelrow keys new-identity', and repeat this.",
                true));
  }

  private static boolean isJustPlanned(ProcessConfig config) {
    return new NodeData(config.data())
        .unbegunLog()
        .map(note -> Duration.between(Instant.ofEpochSecond(note.plannedAt()), Instant.now()))
        .filter(age -> age.abs().compareTo(Duration.ofHours(1)) <= 0)
        .isPresent();
  }

  private static List<Status.Listing> listingsIn(List<Status> statuses) {
    return statuses.stream()
        .filter(Status.Listing.class::isInstance)
        .map(Status.Listing.class::cast)
        .toList();
  }
}
