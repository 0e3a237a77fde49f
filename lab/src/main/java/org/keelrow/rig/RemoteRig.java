package org.keelrow.rig;

import com.linecorp.armeria.client.ClientFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LocalApi;
import org.keelrow.deploy.Site;

/** A network that {@link Reachable} laid out and that others run. Closing it only lets go. */
public final class RemoteRig implements AutoCloseable {
  /** A machine that is lost closes no connection, so only an unanswered ping ends its stream. */
  private static final Duration PING_GAP = Duration.ofSeconds(5);

  private final List<ClientFactory> factories = new ArrayList<>();
  private final List<Site> sites;

  /** Reads addresses, certificates and tokens from a copy of the machines' folders. */
  public RemoteRig(Path folder) {
    try (Stream<Path> children = Files.list(folder)) {
      sites = children.sorted().map(Site::new).filter(Site::exists).toList();
    } catch (IOException e) {
      throw new DeployException(folder + " cannot be listed: " + e);
    }
    if (sites.isEmpty()) {
      throw new DeployException(folder + " holds no machine's folder.");
    }
  }

  /** One of the machines' folders. Each has the genesis and the replicas' addresses. */
  public Site anySite() {
    return sites.getFirst();
  }

  public List<Home> homes() {
    return sites.stream().flatMap(site -> site.homes().stream()).toList();
  }

  /** The copies of each node, with any standby last. */
  public Collection<List<Home>> nodes() {
    return homes().stream()
        .filter(Home::isNode)
        .sorted(Comparator.comparing(Home::name))
        .collect(Collectors.groupingBy(Home::logId, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** A new client that acts for every party of a node. */
  public KeelrowClient connect(Home node) {
    return connect(List.of(node));
  }

  /** The same, for whichever of a node's copies serves. */
  public KeelrowClient connect(List<Home> copies) {
    List<LocalApi> apis = copies.stream().map(Home::api).toList();
    var builder = KeelrowClient.connections().pingInterval(PING_GAP);
    LocalApi.trust(apis).ifPresent(own -> builder.tlsCustomizer(tls -> tls.trustManager(own)));
    ClientFactory factory = builder.build();
    factories.add(factory);
    return new KeelrowClient(
        apis.stream().map(LocalApi::uri).toList(), copies.getFirst().operatorToken(), factory);
  }

  @Override
  public void close() {
    factories.forEach(ClientFactory::closeAsync);
  }
}
