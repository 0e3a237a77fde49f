package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Supervisor;
import org.keelrow.net.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Keeping a machine's share running. */
public final class RunCommands {

  private RunCommands() {}

  @Command(description = "Run a machine's processes in the foreground, and restart what dies")
  static void run(@Parameters(paramLabel = "DIR", description = "The machine's folder") Path folder)
      throws InterruptedException {
    Site site = new Site(folder);
    Supervisor supervisor = new Supervisor(site);
    FirstTraining.schedule(site);
    Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stop));
    supervisor.run();
  }

  @Command(
      description =
          "Restart one process, so that it reads its config again, and wait until it serves")
  static void restart(
      @Parameters(paramLabel = "PROCESS", description = "As 'keelrow status' names it") String name,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    Home home = folder.home(name);
    ProcessHandle old =
        RunLock.process(site, home)
            .orElseThrow(() -> Failure.refused(name + " is not running. See 'keelrow status'."));
    old.destroy();
    Condition next = Background.awaitSettled(site, home, () -> !old.isAlive());
    if (!next.isReady()) {
      throw new Failure(Failure.Exit.UNAVAILABLE, name + " has restarted, but " + next.why() + ".");
    }
    screen.say(name + " is serving again.");
  }

  @Command(
      description =
          "List the cards of this machine's processes, and of the keepers and replicas that they use")
  static void cards(@Mixin SiteOption folder, @Mixin Screen screen) {
    Map<Endpoint, String> known = new LinkedHashMap<>();
    List<Home> homes = folder.existing().homes();
    homes.forEach(home -> known.put(home.endpoint(), home.name()));
    for (Home home : homes) {
      home.config().ledger().forEach(replica -> known.putIfAbsent(replica, "(a replica)"));
      home.config().keepers().forEach(keeper -> known.putIfAbsent(keeper, "(a keeper)"));
    }
    Table table = Table.facts();
    known.forEach((endpoint, name) -> table.row(name, Cards.of(endpoint)));
    screen.show(table);
  }
}
