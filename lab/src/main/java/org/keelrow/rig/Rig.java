package org.keelrow.rig;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.keelrow.api.KeelrowClient;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Newcomers;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Standbys;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Endpoint;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.NodeData;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.protocol.chain.Genesis;

/** A network's processes on this machine. Closing it kills them and deletes their data. */
public final class Rig implements AutoCloseable {
  private final Ports ports = Ports.reserve();
  private final Wires wires;
  private final Addresses addresses;
  private final Site site;
  private final Fleet fleet;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Map<String, KeelrowClient> apis = new LinkedHashMap<>();
  private final Map<String, Pair> pairs = new HashMap<>();
  private int newcomers;

  /** Lays a network out in a folder and starts it, without waiting for it. It closes the wires. */
  public Rig(
      Path folder,
      Wires wires,
      Function<Addresses, Blueprint> blueprint,
      Function<Site, Fleet> starter) {
    this.wires = wires;
    addresses = new Addresses(ports, wires);
    site = Layout.write(blueprint.apply(addresses), folder);
    site.homes().stream()
        .filter(home -> home.config().role() == ProcessConfig.Role.LEDGER)
        .forEach(home -> wires.noteReplica(home.name()));
    fleet = starter.apply(site);
    for (Child child : fleet.children()) {
      members.put(child.name(), new Member(child, wires));
    }
    for (Child child : fleet.children()) {
      Home home = child.home();
      if (members.get(Standbys.nameFor(child.name())) instanceof Member standby) {
        Pair pair = new Pair(member(child.name()), standby);
        pair.copies().forEach(copy -> pairs.put(copy.name(), pair));
        List<URI> copies = List.of(home.api().uri(), standby.child().home().api().uri());
        apis.put(child.name(), new KeelrowClient(copies, home.operatorToken()));
      } else if (home.isNode()) {
        apis.put(child.name(), new KeelrowClient(home.api().uri(), home.operatorToken()));
      }
    }
  }

  public Genesis genesis() {
    return site.genesis();
  }

  /** A client of the ledger that no fault cuts off. */
  public LedgerClient ledger() {
    return fleet.ledger();
  }

  /** A client that acts for every party of a node. */
  public KeelrowClient api(String node) {
    return requireNonNull(apis.get(node));
  }

  /** In the order of their names. */
  public List<Member> members() {
    return List.copyOf(members.values());
  }

  public Member member(String name) {
    return requireNonNull(members.get(name));
  }

  /** By the name of either copy. Empty unless the node has a standby. */
  public Optional<Pair> pair(String node) {
    return Optional.ofNullable(pairs.get(node));
  }

  /** A standby does once it is ready to take over. */
  public boolean serves(Member member) {
    return fleet.isReady(member.child());
  }

  /** Waits until all serve. Throws, with the end of its log, if one exits or takes too long. */
  public void awaitReady(Duration patience) {
    fleet.awaitReady(patience);
  }

  /** Takes an operator's steps to put a new keeper in an old one's place, and holds it killed. */
  public synchronized void replaceKeeper(Member keeper) {
    Home old = keeper.child().home();
    keeper.hold(Member.Hold.KILLED);
    keeper.discard();
    String name = keeper.name() + "-new" + ++newcomers;
    Endpoint next =
        new Newcomers(site, Invitation.of(site))
            .addKeeper(addresses.server(name, keeper.name(), old.resources()));
    Rewiring rewiring = new Rewiring(site);
    Endpoint gone = old.endpoint();
    rewiring.retire(gone, next);
    for (Home home : rewiring.replace(gone, next)) {
      if (home.isNode()) {
        rewiring.serve(home.asServed());
      }
    }
    keeper.succeedBy(new Child(site.home(name)));
  }

  /**
   * Does as {@code keelrow recover} for a node that is held killed, says yes, and lets it run.
   *
   * @return false if a keeper did not answer, in which case nothing is done
   */
  public boolean recover(Member node) {
    var recovery = new NodeRecovery(node.child().home(), List.of());
    Recovery found = recovery.survey();
    if (!found.absent().isEmpty()) {
      return false;
    }
    if (!found.isNeeded()) {
      node.release(Member.Hold.KILLED);
      return true;
    }
    String token = recovery.node().operatorToken();
    recovery.accept(
        found,
        () -> {
          if (found.givesUpSaves()) {
            keepToken(node, token);
          }
          node.release(Member.Hold.KILLED);
        });
    return true;
  }

  /** Its clients outlive the node, so it makes their token the new one at each copy. */
  private void keepToken(Member node, String token) {
    for (Member copy : pair(node.name()).map(Pair::copies).orElse(List.of(node))) {
      Home home = copy.child().home();
      Tokens.renewOperator(home.config().nodeSettings().tokens());
      PrivateFiles.write(home.operatorTokenFile(), token + "\n");
    }
  }

  /** A second copy of a node, not yet started, with its keys, other ports and an empty disk. */
  public synchronized Child twinOf(Member node) {
    Home home = new Home(site.folder().resolve("twins").resolve(node.name()));
    ProcessConfig config = node.child().home().config();
    NodeSettings api = config.nodeSettings();
    TomlFiles.write(home.resourcesFile(), Resources.LIGHT);
    new ProcessConfig(
            config.role(),
            config.name(),
            ports.next(),
            config.identity(),
            config.genesis(),
            home.data(),
            config.proxy(),
            config.threads(),
            config.ledger(),
            config.keepers(),
            config.serves(),
            new NodeSettings(ports.next(), api.tokens(), api.keys(), api.policy(), null),
            null)
        .write(home.configFile());
    new NodeData(home.data()).noteRestored();
    return new Child(home);
  }

  /** Stops the processes that it began with in good order. */
  public void stop(Duration patience) {
    fleet.stop(patience);
  }

  @Override
  public void close() {
    fleet.close();
    members.values().forEach(Member::discard);
    wires.close();
    ports.close();
  }
}
