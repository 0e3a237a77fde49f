package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Newcomers;
import org.keelrow.deploy.Registration;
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
    Invitation.of(folder.existing()).write(out);
    screen.say("Wrote " + out + ". Pass it on by a way that you trust: it says who the ledger is.");
  }

  @Command(description = "Make a party's key and node on this machine, and print its registration")
  static void join(
      @Mixin NewProcess process,
      @Option(
              names = "--keepers",
              paramLabel = "CARD",
              split = ",",
              required = true,
              description = "The cards of its four or six keepers")
          List<Endpoint> keepers,
      @Option(
              names = "--api-port",
              paramLabel = "PORT",
              description = "On loopback. Default: one above --listen")
          Optional<Integer> apiPort,
      @Option(
              names = "--rate",
              paramLabel = "PERCENT",
              description = "Join as a hub, at this rate a year")
          Optional<Percent> rate,
      @Mixin Screen screen) {
    Server server = process.server();
    Newcomers newcomers = process.newcomers();
    Address api =
        Address.loopback(Math.clamp(apiPort.orElse(server.address().port() + 1), 1, 65_535));
    Profile.Offer offer =
        rate.map(given -> new Profile.Offer(given.ppm(), 1, In.MAX_CENTS)).orElse(null);
    Registration registration = newcomers.addNode(server, api, keepers, offer);
    Home home = newcomers.site().home(server.name());
    screen.say(
        "Made the key of "
            + server.name()
            + ". Back up "
            + home.folder()
            + " now; nobody else has that key.");
    screen.say("1. On the machine of each of its keepers:");
    screen.say("     " + KeeperCommands.serveCommand(home.asServed()));
    screen.say("2. A member registers and funds it:");
    screen.say("     keelrow sponsor " + registration + " --funds DOLLARS");
    screen.say("3. Here, unless this machine runs already:");
    screen.say("     keelrow run " + Words.quoted(newcomers.site().folder().toString()));
  }
}
