package org.keelrow.cli.network;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.EarlierReplicas;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Names a network and its replicas, by this machine's folder or else by an invitation. */
final class NetworkOptions {
  @Option(
      names = "--invitation",
      paramLabel = "DIR",
      description = "The folder from 'keelrow invite', to go by in place of this machine's configs")
  private @Nullable Path invitation;

  @Mixin private SiteOption folder;

  /** False if no option is given, and the usual folder is not there. */
  boolean areGiven() {
    return invitation != null || !folder.isUsual() || folder.any().exists();
  }

  Invitation network() {
    return invitation == null ? Invitation.of(folder.existing()) : Invitation.read(invitation);
  }

  /** The replicas that this machine knew before each change of them. */
  List<List<Fingerprint>> earlierReplicas() {
    List<ProcessConfig> configs = configs();
    if (configs.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            configs.stream()
                .flatMap(config -> KnownSeats.of(config).earlier().stream())
                .map(Seats::fingerprints),
            EarlierReplicas.of(folder.existing()).lists().stream())
        .distinct()
        .toList();
  }

  /** This machine's folder of added kinds of contract, if it has one. */
  Optional<Path> addedRules() {
    return folder.any().exists()
        ? folder.any().homes().stream().map(Home::addedRules).filter(Files::isDirectory).findAny()
        : Optional.empty();
  }

  List<ProcessConfig> nodes() {
    return configs().stream().filter(config -> config.role() == ProcessConfig.Role.NODE).toList();
  }

  /** The one through which this machine reaches the replicas, if any. */
  @Nullable Address proxy() {
    List<ProcessConfig> configs = configs();
    return configs.isEmpty() ? null : configs.getFirst().proxy();
  }

  /** Those of this machine, unless an invitation stands in for its folder. */
  private List<ProcessConfig> configs() {
    return invitation != null || !areGiven()
        ? List.of()
        : folder.existing().homes().stream().map(Home::config).toList();
  }
}
