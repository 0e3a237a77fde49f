package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Newcomers;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A process to add to this machine. */
final class NewProcess {
  @Parameters(index = "0", paramLabel = "NAME", description = "Letters, digits and hyphens")
  private String name;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address by which the others reach it. Only a member's node needs none")
  private @Nullable Address address;

  @Option(
      names = "--invitation",
      paramLabel = "DIR",
      description = "From 'keelrow invite'; not needed if --dir is in the network already")
  private @Nullable Path invitation;

  @Option(
      names = "--threads",
      paramLabel = "N",
      defaultValue = "1",
      order = 60,
      description = "Default: 1")
  private int threads;

  @Option(
      names = "--heap-mb",
      paramLabel = "N",
      defaultValue = "768",
      order = 61,
      description = "Default: 768")
  private int heapMb;

  @Mixin private SiteOption folder;

  Server server() {
    if (address == null) {
      throw Failure.usage("Give --listen, since others must be able to dial it.");
    }
    return serverAt(address, Resources::of);
  }

  /** With no address it takes no calls, and is reached through relays. */
  Server node() {
    return serverAt(address == null ? Address.loopback(0) : address, Resources::node);
  }

  private Server serverAt(Address listen, BiFunction<Integer, Integer, Resources> resources) {
    try {
      return new Server(name, listen, null, resources.apply(threads, heapMb));
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
  }

  Newcomers newcomers() {
    Site site = folder.any();
    if (invitation == null && !site.exists()) {
      throw Failure.usage("This machine is in no network yet, so give --invitation.");
    }
    return new Newcomers(
        site,
        invitation == null
            ? Invitation.withKeepersOf(site)
            : Invitation.read(invitation).upToDateFor(site));
  }
}
