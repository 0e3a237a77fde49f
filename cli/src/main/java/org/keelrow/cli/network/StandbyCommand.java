package org.keelrow.cli.network;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Standbys;
import org.keelrow.net.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives a node a second copy. */
@Command(
    name = "standby",
    description = "Make a second copy of a node, which takes over if the first fails")
public final class StandbyCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "As 'keelrow status' names it")
  private String node;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The address by which the others reach the standby")
  private Address address;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where to write its machine's folder. Default: it runs on this machine")
  private @Nullable Path out;

  @Option(
      names = "--api",
      paramLabel = "HOST:PORT",
      description = "Of its API. Default: on loopback, one port above --listen")
  private @Nullable Address api;

  @Option(names = "--name", paramLabel = "NAME", description = "Default: NODE-standby")
  private @Nullable String name;

  @Mixin private SiteOption folder;
  @Mixin private Screen screen;

  @Override
  public void run() {
    Home first = folder.node(node);
    Site site = out == null ? folder.existing() : new Site(out);
    Home made;
    try {
      made =
          Standbys.add(
              first,
              site,
              new Server(
                  name == null ? Standbys.nameFor(node) : name,
                  address,
                  first.config().proxy(),
                  first.resources()),
              api == null ? Address.loopback(address.port() + 1) : api);
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
    screen.say(
        "Wrote " + made.folder() + ". It holds the keys of " + node + ", so keep it as secret.");
    screen.say(
        out == null
            ? "It starts with this machine's other processes."
            : "Move "
                + site.folder()
                + " to "
                + address.host()
                + ", and start it there with 'keelrow run FOLDER'.");
    if (first.config().proxy() instanceof Address proxy) {
      screen.say("It too dials through the proxy at " + proxy + ", as its config says.");
    }
    screen.say(node + " needs no restart, and publishes both addresses by itself.");
  }
}
