package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.keelrow.keeper.admission.KeeperOffer;
import org.keelrow.keeper.admission.KeeperOffers;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.TomlFiles;
import org.keelrow.net.Transport;

/**
 * All that is needed to reach a network: its genesis and its replicas. It holds no secret.
 *
 * @param keepers those that the inviting machine runs or relies on, for a newcomer to choose from
 */
public record Invitation(Path genesis, List<Endpoint> ledger, List<Endpoint> keepers) {
  private static final String FILE = "invitation.toml";
  private static final int KEEPERS = 4;

  public Invitation(Path genesis, List<Endpoint> ledger) {
    this(genesis, ledger, List.of());
  }

  /** Keepers that admitted nodes have named are left out, since anyone can name any. */
  public static Invitation withKeepersOf(Site site) {
    List<Endpoint> listed = new ArrayList<>();
    List<Endpoint> own = new ArrayList<>();
    for (Home home : site.homes()) {
      ProcessConfig config = home.config();
      listed.addAll(config.keepers());
      config.serves().forEach(node -> listed.addAll(node.keepers()));
      if (config.role() == ProcessConfig.Role.KEEPER && home.isDiallable()) {
        own.add(home.card());
      }
    }
    return new Invitation(site.genesisFile(), of(site).ledger(), Membership.union(listed, own));
  }

  public static Invitation of(Site site) {
    return new Invitation(site.genesisFile(), new LedgerSeats(site).known().seats().replicas());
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
    return new Invitation(genesis, new LedgerSeats(site).ask(this).replicas(), keepers);
  }

  /** Asks its keepers for their offers, and chooses four of different operators. */
  public SequencedMap<Endpoint, KeeperOffer> chooseKeepers() throws InterruptedException {
    List<Endpoint> asked = new ArrayList<>(keepers);
    Collections.shuffle(asked);
    Map<Endpoint, KeeperOffer> offers;
    try (var transport = new Transport(Identity.generate(), null, 1)) {
      offers = KeeperOffers.ask(transport, asked);
    }
    List<Endpoint> usable = KeeperOffers.ofDifferentOperators(offers);
    if (usable.size() < KEEPERS) {
      throw new DeployException(
          ("A node needs keepers of four operators, and only %d can be had. Of the invitation's %d keepers, %d answer and %d have a place."
                  + " Ask another member for an invitation, or name keepers with --keepers.")
              .formatted(
                  usable.size(),
                  keepers.size(),
                  offers.size(),
                  offers.values().stream().filter(offer -> offer.places() > 0).count()));
    }
    SequencedMap<Endpoint, KeeperOffer> chosen = new LinkedHashMap<>(offers);
    chosen.keySet().retainAll(usable.subList(0, KEEPERS));
    return chosen;
  }

  public void write(Path folder) {
    Site copy = new Site(folder);
    copyGenesisTo(copy);
    TomlFiles.write(folder.resolve(FILE), new Invitation(copy.genesisFile(), ledger, keepers));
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
