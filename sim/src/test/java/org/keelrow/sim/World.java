package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;

/** One simulated network: its ledger, its parties and the wires between them. */
final class World {
  final Plan plan;
  final Genesis genesis;
  final Network network;
  final Clock clock = new Clock();
  final Trace trace;
  final Dice dice;
  final Archive archive;
  final Chain chain;
  final Wires wires;
  final Defences defences;
  final List<Host> hosts = new ArrayList<>();

  World(Plan plan, Edition edition, @Nullable Consumer<String> lines) {
    this.plan = plan;
    genesis = plan.genesis(edition);
    network = genesis.network();
    trace = new Trace(clock, lines);
    dice = new Dice(~plan.seed());
    archive = new Archive(this::partiesOf, network.id());
    trace.log("plan", "is", plan);
    chain = new Chain(this);
    wires = new Wires(this);
    defences = new Defences(this);
    for (int account = 0; account < plan.parties(); account++) {
      hosts.add(new Host(this, account));
    }
    hosts.forEach(Host::start);
  }

  List<Integer> partiesOf(int channel) {
    return chain.channel(channel).accounts();
  }

  Host host(int account) {
    return hosts.get(account);
  }

  List<Host> honest() {
    return hosts.stream().filter(host -> plan.isHonest(host.account)).toList();
  }

  int window() {
    return plan.params().window();
  }

  long height() {
    return chain.ledger.height();
  }

  void run(long blocks) {
    for (long i = 0; i < blocks; i++) {
      clock.runOneBlock();
    }
  }

  /** Whether the condition came true within so many blocks. */
  boolean runUntil(long blocks, BooleanSupplier condition) {
    for (long i = 0; i < blocks && !condition.getAsBoolean(); i++) {
      clock.runOneBlock();
    }
    return condition.getAsBoolean();
  }
}
