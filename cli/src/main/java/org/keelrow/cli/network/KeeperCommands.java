package org.keelrow.cli.network;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Served;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adding and replacing keepers while the network runs. */
@Command(name = "keeper", description = "Add and replace keepers, and say whom they serve")
public final class KeeperCommands {
  @Command(description = "Make a keeper on this machine, and print its card")
  void add(@Mixin NewProcess process, @Mixin Screen screen) {
    screen.say(Cards.of(process.newcomers().addKeeper(process.server())));
  }

  @Command(description = "Make this machine's keepers serve a node")
  void serve(
      @Parameters(paramLabel = "NODE", description = "The node's fingerprint") Fingerprint node,
      @Option(
              names = "--keepers",
              paramLabel = "CARD",
              split = ",",
              required = true,
              description = "The cards of all three of its keepers")
          List<Endpoint> keepers,
      @Option(
              names = "--was",
              paramLabel = "NODE",
              split = ",",
              description = "Its earlier fingerprints, whose quota it keeps")
          @Nullable List<Fingerprint> was,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    List<Home> serving =
        new Rewiring(folder.existing())
            .serve(new Served(node, keepers), requireNonNullElse(was, List.of()));
    if (serving.isEmpty()) {
      throw Failure.refused("None of those keepers is in " + folder.any().folder() + ".");
    }
    serving.forEach(keeper -> screen.say(keeper.name() + " serves node " + node.brief() + "."));
  }

  @Command(description = "Make this machine's keepers stop serving and defending a node")
  void forget(
      @Parameters(paramLabel = "NODE", description = "The node's fingerprint") Fingerprint node,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    List<Home> keepers = new Rewiring(folder.existing()).forget(node);
    if (keepers.isEmpty()) {
      screen.say("No keeper here serves node " + node.brief() + ".");
    }
    keepers.forEach(
        keeper -> screen.say(keeper.name() + " no longer serves node " + node.brief() + "."));
  }

  @Command(
      description =
          "Swap a keeper for a new one in this machine's configs. Run it on every machine")
  void replace(
      @Parameters(paramLabel = "OLD", description = "Its card, from 'keelrow cards'") Endpoint old,
      @Parameters(paramLabel = "NEW", description = "The card that 'keelrow keeper add' printed")
          Endpoint next,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Site site = folder.existing();
    if (Rewiring.lists(Invitation.of(site).ledger(), old)) {
      throw Failure.refused("That is a replica. Use 'keelrow replica replace'.");
    }
    ReplicaCommands.swap(site, old, next, screen);
    // Not only the nodes that this run changed, since an earlier run's output may be lost.
    for (Home home : site.homes()) {
      if (home.config().keepers().contains(next)) {
        Served node = new Served(home.endpoint().fingerprint(), home.config().keepers());
        if (new Rewiring(site)
            .serve(node).stream()
                .noneMatch(keeper -> keeper.endpoint().fingerprint().equals(next.fingerprint()))) {
          screen.say("For " + home.name() + ", run on the new keeper's machine:");
          screen.say("  " + serveCommand(node));
        }
      }
    }
  }

  static String serveCommand(Served node) {
    return "keelrow keeper serve "
        + node.fingerprint()
        + " --keepers "
        + node.keepers().stream().map(Cards::of).collect(joining(","));
  }
}
