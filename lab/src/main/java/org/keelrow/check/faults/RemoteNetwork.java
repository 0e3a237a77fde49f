package org.keelrow.check.faults;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.client.WebClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.keelrow.api.KeelrowClient;
import org.keelrow.check.clients.Tasks;
import org.keelrow.check.record.RecordFile;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Placement;
import org.keelrow.rig.Reachable;
import org.keelrow.rig.RemoteRig;

/** The check's network on other machines, which someone else runs and breaks. */
public final class RemoteNetwork implements Network {
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(2);

  private final RemoteRig rig;
  private final int keepers;
  private final Map<String, KeelrowClient> apis = new HashMap<>();
  private final Map<String, WebClient> monitors = new TreeMap<>();

  public RemoteNetwork(Path folder) {
    rig = new RemoteRig(folder);
    keepers = rig.homes().stream().mapToInt(home -> home.config().keepers().size()).max().orElse(0);
    for (Home home : rig.homes()) {
      monitors.put(
          home.name(),
          WebClient.builder("h1c://" + home.config().monitor())
              .responseTimeout(PROBE_PATIENCE)
              .build());
      if (home.isNode()) {
        apis.put(home.name(), rig.connect(home));
      }
    }
    if (!rig.anySite().genesis().params().equals(Cast.CLOCK)
        || !apis.keySet().containsAll(Cast.NODES)) {
      rig.close();
      throw new DeployException(folder + " is not all of what 'keelrow check --lay-out' wrote.");
    }
  }

  /** Writes a folder for each machine, and returns a line for each process. */
  public static List<String> layOut(List<Machine> machines, int keepers, Path folder) {
    var placed =
        new Reachable(
            new Placement(machines, Testbed.REPLICAS.size(), keepers, List.of(), Cast.NODES));
    return placed.write(
        Cast.on(placed.replicas(), placed.keepers(), placed.nodes(Map.of())), folder);
  }

  @Override
  public void awaitReady() {
    if (!Tasks.await(Testbed.PATIENCE, this::isWhole)) {
      throw new DeployException(
          "These are not ready, or lack a keeper: "
              + String.join(", ", names().stream().filter(name -> !isSound(name)).toList()));
    }
  }

  @Override
  public KeelrowClient apiOf(String party) {
    return requireNonNull(apis.get(Cast.nodeOf(party)));
  }

  @Override
  public Faults faults(RecordFile record, Random random, Consumer<String> log) {
    return new Onlooker(this, record, log);
  }

  List<String> names() {
    return List.copyOf(monitors.keySet());
  }

  boolean isReady(String process) {
    return requireNonNull(monitors.get(process))
        .get("/ready")
        .aggregate()
        .handle((answer, _) -> answer != null && answer.status().isSuccess())
        .join();
  }

  boolean isWhole() {
    return names().stream().allMatch(this::isSound);
  }

  private boolean isSound(String process) {
    KeelrowClient api = apis.get(process);
    return isReady(process) && (api == null || Testbed.hasKeepersInStep(api, keepers));
  }

  @Override
  public void close() {
    rig.close();
  }
}
