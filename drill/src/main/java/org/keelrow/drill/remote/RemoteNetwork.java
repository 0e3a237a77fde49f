package org.keelrow.drill.remote;

import com.linecorp.armeria.client.ClientFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.KeelrowClient;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LocalApi;
import org.keelrow.deploy.Readiness;
import org.keelrow.deploy.Site;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Access;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.chain.Genesis;

/** A network that {@link Spread} laid out and that others run. Closing it only lets go. */
public final class RemoteNetwork implements Testbed {
  /** A machine that is lost closes no connection, so only an unanswered ping ends its stream. */
  private static final Duration PING_GAP = Duration.ofSeconds(5);

  private final List<ClientFactory> factories = new ArrayList<>();
  private final Readiness readiness;
  private final Access access;
  private final List<Home> homes;
  private @Nullable Gauges gauges;

  /** Reads addresses, certificates and tokens from a copy of the machines' folders. */
  public RemoteNetwork(Market market, Path folder) {
    List<Site> sites = sites(folder);
    Genesis genesis = sites.getFirst().genesis();
    if (!genesis.params().equals(market.scenario().ledger())
        || !genesis.channels().equals(market.funding().channels())) {
      throw new DrillException(folder + " was laid out for another scenario or scale.");
    }
    this.homes = sites.stream().flatMap(site -> site.homes().stream()).toList();
    List<NodeApi> nodes = new ArrayList<>();
    Map<String, NodeApi> byParty = new HashMap<>();
    for (Home home : homes.stream().filter(Home::isNode).toList()) {
      NodeApi node = connect(home);
      nodes.add(node);
      home.parties().forEach(party -> byParty.put(party, node));
    }
    List<NodeApi> hosts =
        IntStream.rangeClosed(0, market.roster().publisher())
            .mapToObj(account -> byParty.get(market.roster().name(account)))
            .toList();
    if (hosts.contains(null)) {
      throw new DrillException(folder + " lacks the folder of a machine.");
    }
    this.readiness = new Readiness(sites.getFirst());
    this.access = new Access(genesis, readiness.ledger(), nodes, hosts);
  }

  private static List<Site> sites(Path folder) {
    try (Stream<Path> children = Files.list(folder)) {
      List<Site> sites = children.sorted().map(Site::new).filter(Site::exists).toList();
      if (sites.isEmpty()) {
        throw new DrillException(folder + " holds no machine's folder.");
      }
      return sites;
    } catch (IOException e) {
      throw new DrillException(folder + " cannot be listed: " + e);
    }
  }

  private NodeApi connect(Home home) {
    LocalApi api = home.api();
    var builder = KeelrowClient.connections().pingInterval(PING_GAP);
    api.trust().ifPresent(own -> builder.tlsCustomizer(tls -> tls.trustManager(own)));
    ClientFactory factory = builder.build();
    factories.add(factory);
    return new NodeApi(home.name(), new KeelrowClient(api.uri(), home.operatorToken(), factory));
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public int processes() {
    return homes.size();
  }

  @Override
  public List<Child> children() {
    return List.of();
  }

  @Override
  public void awaitReady(Threads threads) {
    Outages.awaitServing(access.nodes(), threads);
  }

  @Override
  public Hooks faults(Run run) {
    return new Outages(run);
  }

  @Override
  public Hooks costs(Run run) {
    gauges = new Gauges(run, homes);
    return gauges;
  }

  @Override
  public void close() {
    if (gauges != null) {
      gauges.close();
    }
    factories.forEach(ClientFactory::closeAsync);
    readiness.close();
  }
}
