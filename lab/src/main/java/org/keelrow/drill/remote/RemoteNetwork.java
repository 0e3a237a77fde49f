package org.keelrow.drill.remote;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Readiness;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Access;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.rig.RemoteRig;

/** A network that {@link Spread} laid out and that others run. Closing it only lets go. */
public final class RemoteNetwork implements Testbed {
  private final RemoteRig rig;
  private final Readiness readiness;
  private final Access access;
  private final List<Home> homes;
  private @Nullable Gauges gauges;

  /** Reads addresses, certificates and tokens from a copy of the machines' folders. */
  public RemoteNetwork(Market market, Path folder) {
    this.rig = new RemoteRig(folder);
    Genesis genesis = rig.anySite().genesis();
    if (!genesis.params().equals(market.scenario().ledger())
        || !genesis.channels().equals(market.funding().channels())) {
      throw new DrillException(folder + " was laid out for another scenario or scale.");
    }
    this.homes = rig.homes();
    List<NodeApi> nodes = new ArrayList<>();
    Map<String, NodeApi> byParty = new HashMap<>();
    for (List<Home> copies : rig.nodes()) {
      Home home = copies.getFirst();
      NodeApi node = new NodeApi(home.name(), rig.connect(copies));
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
    this.readiness = new Readiness(rig.anySite());
    this.access = new Access(genesis, readiness.ledger(), nodes, hosts);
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
    rig.close();
    readiness.close();
  }
}
