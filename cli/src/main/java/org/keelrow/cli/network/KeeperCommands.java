package org.keelrow.cli.network;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Listings;
import org.keelrow.deploy.Listings.Doubt;
import org.keelrow.deploy.Rewiring;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Served;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adding and replacing keepers while the network runs. */
@Command(name = "keeper", description = "Add, replace and remove keepers, and say whom they serve")
public final class KeeperCommands {
  private static final String NODE =
      "Its fingerprint and, to serve it, a slash and those of its log's keys";

  @Command(description = "Make a keeper on this machine, and print its card")
  void add(@Mixin NewProcess process, @Mixin OfferOptions offer, @Mixin Screen screen) {
    screen.say(
        Cards.of(
            process
                .newcomers()
                .addKeeper(process.server(), offer.appliedTo(OfferSettings.DEFAULT))));
  }

  @Command(
      description = "Show or change whom a keeper admits by itself, and list those that it has")
  void offer(
      @Parameters(paramLabel = "KEEPER", description = "As 'keelrow status' names it") String name,
      @Mixin OfferOptions changes,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Home keeper =
        folder.existing().homes().stream()
            .filter(
                one -> one.name().equals(name) && one.config().role() == ProcessConfig.Role.KEEPER)
            .findAny()
            .orElseThrow(() -> Failure.refused("No keeper here is called " + name + "."));
    Path home = keeper.folder();
    OfferSettings before = requireNonNullElse(OfferSettings.in(home), OfferSettings.NO_PLACES);
    OfferSettings offer = changes.appliedTo(before);
    if (!offer.equals(before)) {
      offer.writeIn(home);
    }
    screen.say(
        "%s offers up to %d places of %s MB, as far as its disk has room%s."
            .formatted(
                name,
                offer.places(),
                Words.number(offer.quotaMb()),
                offer.founders() ? ", and admits founders with no quota" : ""));
    screen.say(
        "Its operator is " + requireNonNullElse(offer.operator(), "known by its host") + ".");
    List<Guest> guests = Guest.allIn(home);
    if (!guests.isEmpty()) {
      List<Served> configured = keeper.config().serves();
      Table table = Table.of("account", "quota", "node");
      for (Guest guest : guests) {
        Optional<Served> own =
            configured.stream().filter(one -> one.logId().equals(guest.node().logId())).findAny();
        Served node = own.orElse(guest.node());
        String quota = node.quotaMb() == null ? "none" : node.quotaMb() + " MB";
        table.row(
            String.valueOf(guest.account()),
            own.isEmpty() && offer.refuses().contains(node.logId()) ? "forgotten" : quota,
            node.fingerprint().toString());
      }
      screen.show(table);
    }
  }

  @Command(description = "Make this machine's keepers serve a node")
  void serve(
      @Parameters(paramLabel = "NODE", description = NODE) String name,
      @Option(
              names = "--keepers",
              paramLabel = "CARD",
              split = ",",
              required = true,
              description =
                  "The cards of all of its keepers, with the proof that was printed after them")
          List<String> keepers,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Rewiring rewiring = new Rewiring(folder.existing());
    List<Served> before = rewiring.served();
    ServeLine line = ServeLine.parse(name, keepers, before);
    Served served = line.node();
    Fingerprint node = served.fingerprint();
    List<Home> serving = rewiring.serve(served, line.proof());
    if (serving.isEmpty()) {
      throw Failure.refused("None of those keepers is in " + folder.any().folder() + ".");
    }
    serving.forEach(keeper -> screen.say(keeper.name() + " serves node " + node.brief() + "."));
    before.stream()
        .filter(old -> old.logId().equals(served.logId()) && !old.fingerprint().equals(node))
        .map(old -> old.fingerprint().brief())
        .distinct()
        .forEach(
            old -> screen.say("It takes over the log of node " + old + ", which is shut out."));
    if (served.log() == null) {
      screen.note("A name with no log's id suits only a node that was made by 0.6.0 or earlier.");
    }
  }

  @Command(description = "Limit what a node may store at a keeper of this machine")
  void quota(
      @Parameters(paramLabel = "KEEPER", description = "Its fingerprint, which begins its card")
          Fingerprint keeper,
      @Parameters(paramLabel = "NODE", description = "Its fingerprint") Fingerprint node,
      @Parameters(paramLabel = "MB", description = "Too few stop the node's saves") int megabytes,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    if (megabytes <= 0) {
      throw Failure.usage("A quota must be above 0.");
    }
    Home home = new Rewiring(folder.existing()).setQuota(keeper, node, megabytes);
    screen.say(
        "%s lets node %s store %s MB."
            .formatted(home.name(), node.brief(), Words.number(megabytes)));
  }

  @Command(description = "Give a node of this machine another list of keepers, longer or shorter")
  void use(
      @Parameters(paramLabel = "NODE", description = "As 'keelrow status' names it") String node,
      @Option(
              names = "--keepers",
              paramLabel = "CARD",
              split = ",",
              required = true,
              description = "The cards of the four or six keepers that it is to have")
          List<Endpoint> keepers,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Home home = folder.node(node);
    Rewiring rewiring = new Rewiring(folder.existing());
    Optional<Doubt> doubt = Listings.doubtAboutIdentityOf(home, rewiring);
    if (doubt.filter(Doubt::barsOwnKeepers).isPresent()) {
      throw Failure.refused(doubt.get().reason());
    }
    if (rewiring.use(home, keepers).size() < keepers.size()) {
      printLine("Run on the machine of each of those keepers:", home, doubt, screen);
    }
    screen.say(
        "Keep the old keepers until 'keelrow status' shows no keeper_change for "
            + node
            + ". Then make a new backup.");
  }

  @Command(description = "Make this machine's keepers stop serving and defending a node")
  void forget(
      @Parameters(paramLabel = "NODE", description = NODE) String name,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Fingerprint node = ServeLine.named(name, List.of()).fingerprint();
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
    Rewiring rewiring = new Rewiring(site);
    // Not only the nodes that this run changed, since an earlier run's output may be lost.
    for (Home home : site.homes()) {
      if (home.isNode() && home.config().keepers().contains(next)) {
        Served node = home.asServed();
        if (rewiring.hasShutOut(node)) {
          screen.note(
              home.name()
                  + " has an identity that was shut out. Copy its latest identity.pem here, or run 'keelrow keys new-identity', and repeat this.");
          continue;
        }
        Optional<Doubt> doubt = Listings.doubtAboutIdentityOf(home, rewiring);
        if (doubt.filter(Doubt::barsOwnKeepers).isPresent()
            || rewiring.serve(node).stream()
                .noneMatch(keeper -> keeper.endpoint().fingerprint().equals(next.fingerprint()))) {
          printLine(
              "For " + home.name() + ", run on the new keeper's machine:", home, doubt, screen);
        }
      }
    }
    for (Served node : rewiring.quotasLeftBy(old, next)) {
      if (!rewiring.giveQuota(next.fingerprint(), node)) {
        screen.say(
            "To keep node "
                + node.fingerprint().brief()
                + "'s quota, run on the new keeper's machine:");
        screen.say(
            "  keelrow keeper quota %s %s %d"
                .formatted(next.fingerprint(), node.fingerprint(), node.quotaMb()));
      }
    }
  }

  private static void printLine(String heading, Home node, Optional<Doubt> doubt, Screen screen) {
    if (doubt.isPresent()) {
      screen.note("No 'keeper serve' line was signed. " + doubt.get().reason());
    } else {
      screen.say(heading);
      screen.say("  " + ServeLine.of(node, screen));
    }
  }
}
