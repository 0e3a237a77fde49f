package org.keelrow.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.network.Begin;
import org.keelrow.cli.network.LocalNetwork;
import org.keelrow.cli.network.SiteOption;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.deploy.Fleet;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Params;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts the local network on a fast clock, and tells the {@link Story} on it. */
@Command(
    name = "demo",
    description = "Run a forward's whole life, and a portfolio's, on a real local network")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--keep",
      description = "Leave the network up in --dir, with made-up trading on it")
  private boolean keep;

  /** How {@code --keep} starts the process that goes on trading. */
  @Option(names = "--only-trade", hidden = true)
  private boolean onlyTrade;

  @Mixin private SiteOption folder;
  @Mixin private Screen screen;

  @Override
  public Integer call() throws IOException {
    if (onlyTrade) {
      new Traffic(folder.existing()).run();
    } else if (keep) {
      tellAndKeep();
    } else {
      tellAndClear();
    }
    return 0;
  }

  private void tellAndClear() throws IOException {
    Site site = new Site(Files.createTempDirectory("keelrow-demo"));
    Narrator narrator = new Narrator(screen);
    try (Ports ports = Ports.reserve()) {
      prepare(site, ports);
      try (Fleet fleet = Fleet.start(site)) {
        fleet.awaitReady(Background.START_PATIENCE);
        tell(site, narrator);
        new Failover(site, fleet, narrator).tell(ports);
      } catch (RuntimeException e) {
        screen.note("The demo stopped. Its logs are in " + site.folder());
        throw e;
      }
    }
    Folders.delete(site.folder());
    screen.blank();
    screen.say("Everything has been stopped. To look around a busy network: keelrow demo --keep");
  }

  private void tellAndKeep() {
    Site site = folder.any();
    Narrator narrator = new Narrator(screen);
    try (Ports ports = Ports.reserve()) {
      prepare(site, ports);
      Begin.on(site, screen);
      Background.start(site);
    }
    tell(site, narrator);
    new Traffic(site).begin();
    Background.detach(
        site.folder().resolve("trading.log"),
        "demo",
        "--only-trade",
        "--dir",
        site.folder().toString());
    Table consoles = Table.of("console", "for");
    site.homes().stream()
        .filter(Home::isNode)
        .forEach(
            home ->
                consoles.row(
                    home.api().uri() + "/console/#token=" + home.operatorToken(),
                    String.join(", ", home.parties())));
    screen.blank();
    screen.say("The network stays up, and its desks go on trading.");
    screen.show(consoles);
    screen.say("Try 'keelrow positions --as charterer'. 'keelrow down --delete' removes it all.");
  }

  private void prepare(Site site, Ports ports) {
    Params clock = LocalNetwork.DEMO;
    LocalNetwork.write(site, clock, ports);
    screen.say(
        "Keelrow demo. The processes, signatures and disks are real; the money and index values are made up.");
    screen.say(
        "The clock is fast: a block takes %s and not %s, and hubs lock for %s at a time and not %s."
            .formatted(
                length(clock, 1),
                length(Params.DEFAULT, 1),
                length(clock, clock.lease()),
                length(Params.DEFAULT, Params.DEFAULT.lease())));
  }

  private static void tell(Site site, Narrator narrator) {
    narrator.scene(
        site.homes().size()
            + " processes are up: the ledger's replicas, keepers, and nodes for the hubs and desks.");
    new Story(site, narrator).tell();
    new PortfolioStory(site, narrator).tell();
  }

  private static String length(Params clock, long blocks) {
    return Times.span(Duration.ofMillis(blocks * clock.blockMs()));
  }
}
