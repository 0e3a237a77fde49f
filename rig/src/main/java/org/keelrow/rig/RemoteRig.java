package org.keelrow.rig;

import com.linecorp.armeria.client.ClientFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  /** A new client that acts for every party of a node. */
  public KeelrowClient connect(Home node) {
    LocalApi api = node.api();
    var builder = KeelrowClient.connections().pingInterval(PING_GAP);
    api.trust().ifPresent(own -> builder.tlsCustomizer(tls -> tls.trustManager(own)));
    ClientFactory factory = builder.build();
    factories.add(factory);
    return new KeelrowClient(api.uri(), node.operatorToken(), factory);
  }

  @Override
  public void close() {
    factories.forEach(ClientFactory::closeAsync);
  }
}
