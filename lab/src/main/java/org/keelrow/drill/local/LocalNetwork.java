package org.keelrow.drill.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Home;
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
import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Fault;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.ledger.client.StagedClaims;
import org.keelrow.protocol.chain.Item;
import org.keelrow.rig.Member;
import org.keelrow.rig.Pair;
import org.keelrow.rig.Rig;
import org.keelrow.rig.Wires;

/** A scenario's processes on this machine. Closing it kills them and deletes their data. */
public final class LocalNetwork implements Testbed {
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);
  private static final Duration CRASH_POLL = Duration.ofMillis(500);

  private final Rig rig;
  private final Path stagedClaims;
  private final Access access;

  /** Lays the network out in a folder and starts it, without waiting for it. */
  public LocalNetwork(Market market, Path folder, int cores) {
    this(market, folder, cores, Fleet::start);
  }

  public LocalNetwork(Market market, Path folder, int cores, Function<Site, Fleet> starter) {
    stagedClaims = folder.resolve("staged-claims").toAbsolutePath();
    Hosting hosting = new Hosting(market, cores);
    rig =
        new Rig(
            folder,
            wires(market.scenario()),
            addresses -> new Blueprints(market, hosting, addresses, stagedClaims).build(),
            starter);
    Map<String, NodeApi> nodes = new LinkedHashMap<>();
    hosting.nodes().forEach(name -> nodes.put(name, connect(name)));
    access =
        new Access(
            rig.genesis(),
            rig.ledger(),
            List.copyOf(nodes.values()),
            hosting.hosts().stream().map(nodes::get).toList());
  }

  private static Wires wires(Scenario scenario) {
    return new Wires(
        Duration.ofNanos(Math.round(scenario.network().roundTripMs() * 1e6)),
        Duration.ofNanos(Math.round(scenario.network().siteRoundTripMs() * 1e6)),
        scenario.has(Fault.Kind.ISOLATE)
            || scenario.has(Act.Kind.WITHHOLD)
            || scenario.faults().stream().anyMatch(fault -> fault.mbitS() != null));
  }

  private NodeApi connect(String node) {
    NodeApi api = new NodeApi(node, rig.api(node));
    Map<Member, Set<Member.Hold>> held = new HashMap<>();
    for (Member copy : copiesOf(node)) {
      held.put(copy, Set.of());
      copy.watch(
          holds -> {
            synchronized (held) {
              held.put(copy, holds);
              api.setFaults(
                  held.values().stream().noneMatch(Set::isEmpty),
                  held.values().stream()
                      .allMatch(its -> its.stream().anyMatch(Member.Hold::isCut)));
            }
          });
    }
    return api;
  }

  List<Member> copiesOf(String node) {
    return rig.pair(node).map(Pair::copies).orElse(List.of(rig.member(node)));
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public void disown(int cheat, Item item) {
    StagedClaims.note(stagedClaims, cheat, item);
  }

  @Override
  public int processes() {
    return rig.members().size();
  }

  @Override
  public Hooks faults(Run run) {
    return new Faults(run, this);
  }

  @Override
  public List<Child> children() {
    return rig.members().stream().map(Member::child).toList();
  }

  @Override
  public void awaitReady(Threads threads) {
    awaitReady();
    threads.start("crashes", this::watchForCrashes);
  }

  public void awaitReady() {
    rig.awaitReady(START_PATIENCE);
  }

  /** From now until the last phase ends, a hub hears other nodes and they hear nothing from it. */
  public void withhold(int hub) {
    Set<String> nodes =
        access.nodes().stream()
            .flatMap(node -> copiesOf(node.name()).stream())
            .map(Member::name)
            .collect(Collectors.toSet());
    copiesOf(access.hosts().get(hub).name()).forEach(copy -> copy.mute(nodes));
  }

  public void endWithholding() {
    rig.members().forEach(member -> member.mute(Set.of()));
  }

  /** Stops every process in good order. */
  public void stop(Duration patience) {
    rig.stop(patience);
  }

  public long diskBytes() {
    return children().stream().mapToLong(child -> Disks.bytes(child.home().data().toFile())).sum();
  }

  /** Never returns: it throws as soon as a process stops that no fault killed. */
  private void watchForCrashes() {
    while (true) {
      for (Member member : rig.members()) {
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

  Rig rig() {
    return rig;
  }

  @Override
  public void close() {
    rig.close();
  }
}
