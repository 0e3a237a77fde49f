package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.keeper.KeeperUpgrade;
import org.keelrow.net.Address;
import org.keelrow.net.DataFolder;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.node.PartyKeys;

/**
 * Converts a machine's folder of 0.4.0 to 0.6.0. Each step finds out from the files whether it is
 * done, and ends with one atomic write, so it is safe to interrupt and repeat. It talks to nobody.
 *
 * @param report is told of each change
 */
public record Upgrade(Site site, Consumer<String> report) {
  /** Ends the file of an identity that never sealed a record. */
  static final String NOT_A_LOG_KEY = "The key to this node's records is in its party.keys.\n";

  /**
   * Converts every process, and keeps the machine from starting meanwhile. It refuses before it
   * changes anything, since the old release cannot run what has been converted.
   */
  public void convertAll() {
    try (var _ = RunLock.take(site)) {
      List<Home> keepers = new Rewiring(site).keepers();
      List<Home> nodes = site.homes().stream().filter(Home::isNode).toList();
      Stream.concat(keepers.stream(), nodes.stream()).forEach(Upgrade::requireOwner);
      nodes.forEach(node -> logKey(node, PartyKeys.read(node.config().nodeSettings().keys())));

      keepers.forEach(Upgrade::convertKeeper);
      nodes.forEach(this::convertNode);
    }
  }

  private static void requireOwner(Home home) {
    Path data = home.config().data();
    try {
      String owner = Files.getOwner(Files.exists(data) ? data : home.folder()).getName();
      if (!ProcessHandle.current().info().user().orElse(owner).equals(owner)) {
        throw new DeployException(
            "Run this as " + owner + ", or " + home.name() + " could not use its new files.");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + data, e);
    }
  }

  private static void convertKeeper(Home keeper) {
    ProcessConfig config = keeper.config();
    try (var _ = DataFolder.claim(config.data())) {
      KeeperUpgrade.convert(config);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot convert " + config.data(), e);
    }
  }

  /** Converts a node that is about to start, if need be. A keeper converts itself as it starts. */
  void beforeStartOf(Home home) {
    if (home.isNode() && (Files.notExists(home.logIdFile()) || lacksAKeeper(home))) {
      convertNode(home);
    }
  }

  private void convertNode(Home node) {
    moveSealingKey(node);
    if (lacksAKeeper(node)) {
      addKeeper(node);
    }
    reportSharedMachine(node);
  }

  /** A node with all of its keepers here is in a network of one machine. */
  private void reportSharedMachine(Home node) {
    List<Endpoint> all = node.config().keepers();
    long here =
        new Rewiring(site)
            .keepers().stream().filter(home -> Rewiring.lists(all, home.endpoint())).count();
    if (2 * here >= all.size() && here < all.size()) {
      report.accept(
          ("%s has %d of its %d keepers on this machine, so it could not start by itself if the"
                  + " machine were lost. Give it others with 'keelrow keeper use' once it runs.")
              .formatted(node.name(), here, all.size()));
    }
  }

  /**
   * The identity has sealed the records so far, so with that as the log's key none changes. The key
   * that will replace it is made now, so that this backup of the file is the last one needed.
   */
  private void moveSealingKey(Home node) {
    Path file = node.config().nodeSettings().keys();
    PartyKeys keys = PartyKeys.read(file);
    Identity logKey = logKey(node, keys);
    if (!keys.hasLogKey()) {
      String lines = PartyKeys.linesOf(logKey, Identity.generate());
      EncryptedText.append(file, lines, EncryptedText.passphraseFile());
      keys = PartyKeys.read(file);
      report.accept(file + " now also holds the key to the node's records. Back it up again.");
    }
    node.noteLogKeys(keys.logKeysUnder(Identity.read(node.config().identity())));
  }

  private static Identity logKey(Home node, PartyKeys keys) {
    if (keys.hasLogKey()) {
      return keys.logKey();
    }
    Path file = node.config().identity();
    Path next = file.resolveSibling("next-identity.pem");
    if (Files.exists(next) || PrivateFiles.read(file).contains("KEELROW PREVIOUS IDENTITY")) {
      throw new DeployException(
          ("%s is in the middle of a change of identity. Finish that on the old release. Or put the"
                  + " identity under which it last served in %s, delete %s, and make the change"
                  + " again after the upgrade.")
              .formatted(node.name(), file, next));
    }
    Identity identity = Identity.read(file);
    if (PrivateFiles.read(file).contains(NOT_A_LOG_KEY.strip())
        || (Files.exists(node.logIdFile()) && !node.logId().equals(identity.fingerprint()))) {
      throw new DeployException(
          node.config().nodeSettings().keys()
              + " has lost the key to the node's records. Restore it from its latest backup.");
    }
    return identity;
  }

  private static boolean lacksAKeeper(Home node) {
    return node.config().keepers().size() == KeeperCount.BEFORE_UPGRADE;
  }

  /** Only on the node's own machine can one command find it a keeper with nobody else's help. */
  private void addKeeper(Home node) {
    List<Endpoint> three = node.config().keepers();
    Rewiring rewiring = new Rewiring(site);
    Optional<Home> spare =
        rewiring.keepers().stream()
            .filter(home -> !Rewiring.lists(three, home.endpoint()))
            .findFirst();
    Home keeper = spare.orElseGet(() -> newKeeperBeside(node));
    Endpoint card = keeper.cardOn(node.card().address().host());
    rewiring.use(node, Stream.concat(three.stream(), Stream.of(card)).toList());
    report.accept(
        "The fourth keeper of %s is %s. Its other keepers must be able to dial %s."
            .formatted(node.name(), keeper.name(), card.address()));
  }

  private Home newKeeperBeside(Home node) {
    Resources resources =
        node.resources().equals(Resources.LIGHT)
            ? Resources.LIGHT
            : Resources.of(1, Math.min(node.resources().heapMb(), Placement.KEEPER_HEAP_MB));
    return addKeeper(node, node.config().listen(), resources);
  }

  /** With the ledger and proxy of another process, on the first free port above an address. */
  Home addKeeper(Home like, Address above, Resources resources) {
    ProcessConfig config = like.config();
    Server server = new Server(freeName(), freeAddress(above), config.proxy(), resources);
    Layout.writeIdentity(site, server);
    Layout.writeConfig(
        site, Role.KEEPER, server, Invitation.of(site).ledger(), List.of(), List.of(), null);
    return site.home(server.name());
  }

  /** A folder with no config and no data is what an interrupted run has left. */
  private String freeName() {
    return Stream.iterate(KeeperCount.BEFORE_UPGRADE, number -> number + 1)
        .map(number -> site.home("keeper-" + number))
        .filter(
            home ->
                Stream.of(home.configFile(), home.retiredFile(), home.data())
                    .noneMatch(Files::exists))
        .findFirst()
        .orElseThrow()
        .name();
  }

  /** The machine is down, so its own ports look free. */
  private Address freeAddress(Address beside) {
    List<Integer> taken =
        site.homes().stream()
            .map(Home::config)
            .flatMap(Upgrade::addresses)
            .map(Address::port)
            .toList();
    return Ports.firstFreeAfter(beside, taken);
  }

  private static Stream<Address> addresses(ProcessConfig config) {
    return Stream.of(
            Stream.of(config.listen()),
            Stream.ofNullable(config.monitor()),
            Stream.ofNullable(config.node()).map(ProcessConfig.NodeSettings::api))
        .flatMap(addresses -> addresses);
  }
}
