package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Newcomers;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Registration;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.admission.KeeperOffer;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The way into a running network. */
public final class JoinCommands {
  private JoinCommands() {}

  @Command(
      description =
          "Write what a newcomer needs in order to reach this network. It holds no secret")
  static void invite(
      @Parameters(paramLabel = "OUT", description = "The folder to write") Path out,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    Invitation invitation = Invitation.withKeepersOf(folder.existing());
    invitation.write(out);
    screen.say(
        "Wrote "
            + out
            + ", with "
            + Words.count(invitation.keepers().size(), "keeper")
            + " to choose from.");
    screen.say("Pass it on by a way that you trust: it says who they and the ledger are.");
  }

  @Command(
      description =
          "Make a party's key and node on this machine, start it, and print its registration")
  static void join(
      @Mixin NewProcess process,
      @Option(
              names = "--keepers",
              paramLabel = "CARD",
              split = ",",
              description =
                  "The cards of its four or six keepers. Default: four of the invitation's")
          @Nullable List<Endpoint> given,
      @Option(
              names = "--api-port",
              paramLabel = "PORT",
              description = "On loopback. Default: one above --listen, or a free one")
          Optional<Integer> apiPort,
      @Option(
              names = "--rate",
              paramLabel = "PERCENT",
              description = "Join as a hub, at this rate a year")
          Optional<Percent> rate,
      @Option(
              names = "--no-start",
              description = "Only make its files, as for a service that runs them")
          boolean noStart,
      @Mixin Screen screen)
      throws InterruptedException {
    Server server = process.node();
    Newcomers newcomers = process.newcomers();
    Site site = newcomers.site();
    Address api = apiOf(server, apiPort);
    Map<Endpoint, KeeperOffer> chosen =
        given == null ? newcomers.invitation().chooseKeepers() : Map.of();
    List<Endpoint> keepers = given == null ? List.copyOf(chosen.keySet()) : given;
    Profile.Offer offer =
        rate.map(yearly -> new Profile.Offer(yearly.ppm(), 1, In.MAX_CENTS)).orElse(null);
    Registration registration = newcomers.addNode(server, api, keepers, offer);
    screen.effects().partlyDone("The node was made. Start it with 'keelrow up --begin'.");
    chosen.forEach(
        (keeper, terms) ->
            screen.say(
                "Chose the keeper of %s, with %s MB."
                    .formatted(terms.operatorAt(keeper), Words.number(terms.quotaMb()))));
    screen.say(
        "Made the key of "
            + server.name()
            + ". Nobody else has it, so run 'keelrow backup FILE' now.");
    screen.say("1. A member registers and funds it:");
    screen.say("     keelrow sponsor " + registration + " --funds DOLLARS");
    screen.say(
        "2. Then, here"
            + (noStart ? ", once this machine runs and has had 'keelrow up --begin':" : ":"));
    screen.say("     keelrow channel open HUB DOLLARS");
    if (given != null) {
      screen.say("The owner of any keeper that has no place on offer runs:");
      screen.say("     " + ServeLine.of(site.home(server.name()), screen));
    }
    if (!noStart) {
      Background.startUntilItAnswers(site, site.home(server.name()));
      Begin.on(site, site.home(server.name()), screen);
    }
  }

  private static Address apiOf(Server node, Optional<Integer> given) {
    if (given.isPresent() || node.address().port() != 0) {
      return Address.loopback(Math.clamp(given.orElse(node.address().port() + 1), 1, 65_535));
    }
    try (Ports ports = Ports.reserve()) {
      return ports.next();
    }
  }
}
