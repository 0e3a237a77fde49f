package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Agents;
import org.keelrow.deploy.Inventory;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Replan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves keepers over a whole planned network. */
@Command(
    name = "replan",
    description =
        "Give the keepers of lost hosts or sites new places. It is safe to interrupt and repeat",
    footer = {
      "%nKeepers stay where they are unless their site has more than its share. A host"
          + " with none gets one if there are too few, on the first free port above its"
          + " agent's. With only four or five hosts left, lists of six are shortened to four."
    })
public final class ReplanCommand implements Runnable {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final String AGAIN = "Run this command again to finish.";

  @Parameters(paramLabel = "DIR", description = "The operator's folder, from 'keelrow plan'")
  private Path folder;

  @Option(
      names = "--without",
      paramLabel = "HOST|SITE",
      split = ",",
      description = "Those to do without, besides any that you have taken out of DIR/hosts.txt")
  private List<String> without = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      defaultValue = "10m",
      description = "The longest to wait for the nodes, which go on anyway. Default: 10m")
  private Duration patience;

  @Mixin private Screen screen;

  @Override
  public void run() {
    Inventory inventory = Inventory.open(folder);
    List<Machine> machines = machinesLeft(inventory);
    writeNewFolders(inventory, machines);
    try (Agents agents = new Agents(inventory)) {
      Replan replan = new Replan(inventory, agents, machines);
      screen.effects().sending(AGAIN);
      screen.say("Nodes with a new list of keepers: " + replan.begin() + ".");
      await(replan);
      screen.effects().allDone();
      screen.say("Every node on these %d hosts has its keepers.".formatted(machines.size()));
      if (replan.nodesElsewhere() > 0) {
        screen.say(
            "Nodes that run on none of them keep their lists: %d. Run this again when you have restored one here."
                .formatted(replan.nodesElsewhere()));
      }
    } catch (Replan.Unanswered e) {
      throw new Failure(
          Failure.Exit.UNAVAILABLE, e.getMessage() + " Name what is lost with --without.");
    }
  }

  private List<Machine> machinesLeft(Inventory inventory) {
    List<Machine> all;
    try {
      all = inventory.machines();
    } catch (IllegalArgumentException e) {
      throw Failure.usage(inventory.hostsFile() + ": " + e.getMessage());
    }
    for (String name : without) {
      if (all.stream().noneMatch(machine -> machine.isNamedBy(name))) {
        throw Failure.usage(inventory.hostsFile() + " has no host or site called '" + name + "'.");
      }
    }
    return all.stream().filter(one -> without.stream().noneMatch(one::isNamedBy)).toList();
  }

  private void writeNewFolders(Inventory inventory, List<Machine> machines) {
    Set<String> known = inventory.agents().keySet();
    List<Machine> added = machines.stream().filter(one -> !known.contains(one.name())).toList();
    for (Machine machine : added) {
      screen.say(
          "Move %s to %s, and start it there with 'keelrow run FOLDER'."
              .formatted(inventory.add(machine).folder(), machine.first().host()));
    }
    if (!added.isEmpty()) {
      throw new Failure(Failure.Exit.PENDING, "No keeper has moved yet. " + AGAIN);
    }
  }

  private void await(Replan replan) {
    Stopwatch waited = Stopwatch.createStarted();
    String said = "";
    for (var left = replan.advance(); !left.isEmpty(); left = replan.advance()) {
      String news =
          "Nodes yet to move: %d. %s"
              .formatted(left.size(), left.stream().limit(3).collect(joining(" ")));
      if (waited.elapsed().compareTo(patience) >= 0) {
        screen.effects().answered();
        throw new Failure(Failure.Exit.PENDING, news + " " + AGAIN);
      }
      if (!news.equals(said)) {
        screen.note(news);
        said = news;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
