package org.keelrow.deploy;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.TomlFiles;

/** The operator's folder: the hosts of a planned network, and the key that their agents obey. */
public record Inventory(Path folder) {
  /**
   * @param keepers how many each node was planned to have
   * @param agents by the names of their machines
   */
  private record Listing(int keepers, Map<String, Endpoint> agents) {}

  public static Inventory open(Path folder) {
    Inventory inventory = new Inventory(folder);
    if (Files.notExists(inventory.listingFile())) {
      throw new DeployException(
          folder + " is not an operator's folder. 'keelrow plan' writes one beside its output.");
    }
    return inventory;
  }

  /**
   * Also gives each machine's folder an agent.
   *
   * @param agents where each listens, in the order of the hosts
   * @param out holds the machines' folders
   */
  public void create(Map<Machine, Address> agents, int keepers, Path out) {
    Identity key = Identity.generate();
    key.write(keyFile());
    TextFiles.write(
        hostsFile(), agents.keySet().stream().map(Machine::line).collect(joining("\n")));
    Invitation.of(new Site(out.resolve(agents.keySet().iterator().next().name()))).write(folder);
    Map<String, Endpoint> cards =
        agents.entrySet().parallelStream()
            .collect(
                toMap(
                    each -> each.getKey().name(),
                    each ->
                        Agent.setUp(
                            new Site(out.resolve(each.getKey().name())),
                            each.getValue(),
                            key.fingerprint())));
    TomlFiles.write(listingFile(), new Listing(keepers, new TreeMap<>(cards)));
  }

  public Path hostsFile() {
    return folder.resolve("hosts.txt");
  }

  public List<Machine> machines() {
    return Machine.read(hostsFile(), Machine.USUAL_CORES, Machine.USUAL_GIB);
  }

  /** By the names of their machines. */
  public Map<String, Endpoint> agents() {
    return listing().agents;
  }

  /** Writes the folder of a further machine, with a keeper that serves nobody yet. */
  public Site add(Machine machine) {
    Site site = new Site(folder.resolve("new").resolve(machine.name()));
    Folders.delete(site.folder()); // An interrupted run's, which no listing names.
    Address first = machine.first();
    new Newcomers(site, Invitation.read(folder).upToDateFor(site))
        .addKeeper(new Server("keeper", first, null, Placement.laterKeeperOn(machine)).monitored());
    Fingerprint operator = key().fingerprint();
    Map<String, Endpoint> agents = new TreeMap<>(agents());
    agents.put(
        machine.name(), Agent.setUp(site, new Address(first.host(), first.port() + 2), operator));
    TomlFiles.write(listingFile(), new Listing(plannedKeepers(), agents));
    return site;
  }

  int plannedKeepers() {
    return listing().keepers;
  }

  Identity key() {
    return Identity.read(keyFile());
  }

  private Listing listing() {
    return TomlFiles.read(listingFile(), Listing.class);
  }

  private Path keyFile() {
    return folder.resolve("operator.pem");
  }

  private Path listingFile() {
    return folder.resolve("agents.toml");
  }
}
