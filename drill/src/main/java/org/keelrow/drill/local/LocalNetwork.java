package org.keelrow.drill.local;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.TextFiles;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Access;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;

/** A scenario's processes on this machine. Closing it kills them and deletes their data. */
public final class LocalNetwork implements Testbed {
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);
  private static final Duration CRASH_POLL = Duration.ofMillis(500);

  private final Ports ports = Ports.reserve();
  private final Wires wires;
  private final Fleet fleet;
  private final Access access;
  private final Map<String, Member> members = new LinkedHashMap<>();

  /** Lays the network out in a folder and starts it, without waiting for it. */
  public LocalNetwork(Market market, Path folder, int cores) {
    this(market, folder, cores, Fleet::start);
  }

  public LocalNetwork(Market market, Path folder, int cores, Function<Site, Fleet> starter) {
    Hosting hosting = new Hosting(market, cores);
    wires = Wires.of(market.scenario());
    Site site = Layout.write(new Blueprints(market, hosting, ports, wires).build(), folder);
    fleet = starter.apply(site);
    Map<String, NodeApi> nodes = new LinkedHashMap<>();
    hosting.nodes().forEach(name -> nodes.put(name, connect(site.home(name))));
    for (Child child : fleet.children()) {
      members.put(child.name(), new Member(child, wires, nodes.get(child.name())));
    }
    access =
        new Access(
            site.genesis(),
            fleet.ledger(),
            List.copyOf(nodes.values()),
            hosting.hosts().stream().map(nodes::get).toList());
  }

  private static NodeApi connect(Home home) {
    URI api = URI.create("http://" + home.config().nodeSettings().api());
    return new NodeApi(home.name(), new KeelrowClient(api, home.operatorToken()));
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public int processes() {
    return members.size();
  }

  @Override
  public Hooks faults(Run run) {
    return new Faults(run, this);
  }

  @Override
  public List<Child> children() {
    return fleet.children();
  }

  @Override
  public void awaitReady(Threads threads) {
    awaitReady();
    threads.start("crashes", this::watchForCrashes);
  }

  public void awaitReady() {
    fleet.awaitReady(START_PATIENCE);
  }

  /** From now until the last phase ends, a hub hears other nodes and they hear nothing from it. */
  public void withhold(int hub) {
    wires.mute(
        access.hosts().get(hub).name(),
        access.nodes().stream().map(NodeApi::name).collect(Collectors.toSet()));
  }

  public void endWithholding() {
    wires.unmuteAll();
  }

  /** Stops every process in good order. */
  public void stop(Duration patience) {
    fleet.stop(patience);
  }

  public long diskBytes() {
    return children().stream().mapToLong(child -> Disks.bytes(child.home().data().toFile())).sum();
  }

  /** Never returns: it throws as soon as a process stops that no fault killed. */
  private void watchForCrashes() {
    while (true) {
      for (Member member : members.values()) {
        if (member.hasCrashed()) {
          Home home = member.child().home();
          throw new DrillException(
              "%s stopped by itself. The end of %s:%n%s"
                  .formatted(home.name(), home.log(), TextFiles.tail(home.log())));
        }
      }
      Threads.sleep(CRASH_POLL);
    }
  }

  List<Member> members() {
    return List.copyOf(members.values());
  }

  Member member(String name) {
    return requireNonNull(members.get(name));
  }

  boolean serves(Member member) {
    return fleet.isReady(member.child());
  }

  @Override
  public void close() {
    fleet.close();
    members.values().forEach(Member::deleteDisks);
    wires.close();
    ports.close();
  }
}
