package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.TomlFiles;
import org.keelrow.net.Transport;

/** All that is needed to reach a network: its genesis and its replicas. It holds no secret. */
public record Invitation(Path genesis, List<Endpoint> ledger) {
  private static final String FILE = "invitation.toml";

  public static Invitation of(Site site) {
    List<Home> homes = site.homes();
    if (homes.isEmpty()) {
      throw new DeployException(site.folder() + " holds no process.");
    }
    return new Invitation(site.genesisFile(), homes.getFirst().config().ledger());
  }

  public static Invitation read(Path folder) {
    return TomlFiles.read(folder.resolve(FILE), Invitation.class);
  }

  /**
   * An invitation ages whenever a replica is replaced. This gives the replicas that the ledger
   * names now or, if it does not say, those of the machine's own configs, which each replacement
   * edits.
   */
  public Invitation upToDateFor(Site site) {
    boolean isMember = site.exists() && !site.homes().isEmpty();
    List<Endpoint> known = isMember ? of(site).ledger() : ledger;
    List<Endpoint> asked = Stream.concat(known.stream(), ledger.stream()).distinct().toList();
    try (var transport = new Transport(Identity.generate(), null, 1);
        var client = new LedgerClient(transport, asked, GenesisFile.read(genesis).network())) {
      return new Invitation(
          genesis, client.seats().thenApply(Seats::replicas).exceptionally(_ -> known).join());
    }
  }

  public void write(Path folder) {
    Site copy = new Site(folder);
    copyGenesisTo(copy);
    TomlFiles.write(folder.resolve(FILE), new Invitation(copy.genesisFile(), ledger));
  }

  void copyGenesisTo(Site site) {
    try {
      if (!site.exists()) {
        PlainFiles.write(site.genesisFile(), Files.readAllBytes(genesis));
      } else if (Files.mismatch(genesis, site.genesisFile()) >= 0) {
        throw new DeployException(site.folder() + " belongs to another network.");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + genesis, e);
    }
  }
}
