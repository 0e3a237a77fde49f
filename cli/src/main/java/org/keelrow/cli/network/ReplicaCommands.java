package org.keelrow.cli.network;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.net.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Replacing a replica of the ledger while the network runs. */
@Command(name = "replica", description = "Replace a replica of the ledger")
public final class ReplicaCommands {
  @Command(description = "Make a replica on this machine, and print its card")
  void add(
      @Mixin NewProcess process,
      @Option(
              names = "--replaces",
              paramLabel = "CARD",
              required = true,
              description = "The replica whose seat it takes, from 'keelrow cards'")
          Endpoint old,
      @Mixin Screen screen) {
    screen.say(Cards.of(process.newcomers().addReplica(process.server(), old)));
  }

  @Command(
      description =
          "Swap a replica for a new one in this machine's configs. Run it on every machine")
  void replace(
      @Parameters(paramLabel = "OLD", description = "Its card, from 'keelrow cards'") Endpoint old,
      @Parameters(paramLabel = "NEW", description = "The card that 'keelrow replica add' printed")
          Endpoint next,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    if (site.homes().stream()
        .map(home -> home.config().ledger())
        .noneMatch(ledger -> ledger.contains(old) || ledger.contains(next))) {
      throw Failure.refused("The ledger has no such replica. See 'keelrow cards'.");
    }
    swap(site, old, next, screen);
  }

  /** Returns the processes whose configs changed. */
  static List<Home> swap(Site site, Endpoint old, Endpoint next, Screen screen) {
    Rewiring rewiring = new Rewiring(site);
    List<Home> changed = rewiring.replace(old, next);
    rewiring
        .retire(old)
        .ifPresent(
            home ->
                screen.say(
                    "Retired " + home.name() + ". Its data stays in " + home.folder() + "."));
    screen.say(
        changed.isEmpty()
            ? "No config here names it."
            : "Changed the configs of "
                + changed.stream().map(Home::name).collect(joining(", "))
                + ".");
    return changed;
  }
}
