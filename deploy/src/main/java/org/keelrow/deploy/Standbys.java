package org.keelrow.deploy;

import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.ProcessConfig.OtherCopy;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.api.access.Tokens;

/** Gives nodes their standbys. */
public final class Standbys {
  private Standbys() {}

  /** The usual name of a node's standby. */
  public static String nameFor(String node) {
    return node + "-standby";
  }

  /** Whether these are one process, or write one log. */
  public static boolean areCopies(Home one, Home other) {
    try {
      return one.equals(other) || one.logId().equals(other.logId());
    } catch (DeployException hasNoId) {
      return false;
    }
  }

  /**
   * Writes the folder of a second copy of a node, with its identity, keys and tokens, and has each
   * config name the other copy. It takes the place of any standby that the node had.
   */
  public static Home add(Home node, Site site, Server server, Address api) {
    ProcessConfig config = node.config();
    NodeSettings old = config.nodeSettings();
    Address dialled = node.card().address();
    Home home = site.home(server.name());
    requireDiallable(dialled, "Set node.address in " + node.configFile() + ".");
    requireDiallable(server.address(), "Give the standby's own host and port.");
    if (dialled.equals(server.address())) {
      throw new DeployException(node.name() + " itself is at " + dialled + ".");
    }
    if (Files.exists(home.configFile())) {
      throw new DeployException(
          site.folder() + " already has a process called " + server.name() + ".");
    }
    List<Endpoint> ledger = KnownSeats.of(config).seats().replicas();
    new Invitation(config.genesis(), ledger).copyGenesisTo(site);
    copy(config.identity(), home.identityFile());
    copy(old.keys(), home.keysFile());
    copy(
        old.tokens().resolveSibling(home.operatorTokenFile().getFileName()),
        home.operatorTokenFile());
    copy(node.logIdFile(), home.logIdFile());
    copy(node.partiesFile(), home.partiesFile());
    if (Files.isDirectory(node.addedRules()) && Files.notExists(home.addedRules())) {
      Folders.copy(node.addedRules(), home.addedRules());
    }
    var settings =
        new NodeSettings(
            api,
            home.tokensFile(),
            home.keysFile(),
            old.policy(),
            Layout.writeApiTls(home, server, api),
            null,
            null,
            null);
    boolean sameHost = dialled.host().equals(server.address().host());
    TomlFiles.write(home.resourcesFile(), server.resources());
    TomlFiles.change(
        node.configFile(),
        config,
        config.withStandby(new OtherCopy(server.address(), apiOf(settings, sameHost))));
    copy(old.tokens(), home.tokensFile());
    Tokens.noteCopied(home.tokensFile());
    Layout.configOf(
            site, ProcessConfig.Role.NODE, server, ledger, config.keepers(), List.of(), settings)
        .withStandby(new OtherCopy(dialled, apiOf(old, sameHost)))
        .write(home.configFile());
    return home;
  }

  /** Null if a browser that shows the other copy's console could not reach it. */
  private static @Nullable String apiOf(NodeSettings copy, boolean sameHost) {
    return isDiallable(copy.api()) && (sameHost || copy.tls() != null)
        ? new LocalApi(copy).uri().toString()
        : null;
  }

  private static void requireDiallable(Address address, String advice) {
    if (!isDiallable(address)) {
      throw new DeployException("Other nodes cannot dial " + address + ". " + advice);
    }
  }

  static boolean isDiallable(Address address) {
    return address.port() != 0
        && !(address.literal() instanceof InetAddress ip && ip.isAnyLocalAddress());
  }

  private static void copy(Path from, Path to) {
    if (Files.exists(from)) {
      PrivateFiles.write(to, PlainFiles.read(from));
    }
  }
}
