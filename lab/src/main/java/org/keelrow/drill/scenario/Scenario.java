package org.keelrow.drill.scenario;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

/**
 * What a drill runs. Times are in seconds from time 0, the start of the first phase.
 *
 * @param scale what the file's sizes and rates were multiplied by
 * @param untilJudged whether the drill waits for every pot to be judged, as a cash-out does
 * @param ledger the ledger's limits; fees and bonds are the defaults
 */
public record Scenario(
    String name,
    long seed,
    double scale,
    boolean cashOut,
    boolean untilJudged,
    int replicas,
    Params ledger,
    Parties network,
    Book book,
    List<Phase> phases,
    List<Size> machines,
    List<Fault> faults,
    List<Act> acts) {

  /**
   * The file's {@code [network]} table.
   *
   * @param keepers how many there are in all
   * @param silentHubS how long hubs bear a silent hub, or 0 to leave their policy's default
   */
  public record Parties(
      int hubs,
      int traders,
      int keepers,
      int keepersPerNode,
      long interestPpm,
      List<Integer> hubsPerPath,
      double hubSkew,
      double traderSkew,
      double roundTripMs,
      int silentHubS,
      Set<Integer> standbyHubs,
      int sites,
      double siteRoundTripMs) {}

  /**
   * One of the file's {@code [[machine]]} tables. What it leaves out is as the drill would choose.
   */
  public record Size(Target target, @Nullable Integer cores, @Nullable Integer heapMb) {}

  /**
   * The contracts that are opened before time 0.
   *
   * @param portfolios how many of them are portfolios, and not forwards
   */
  public record Book(
      int contracts,
      int portfolios,
      Range collateral,
      Range lifeBlocks,
      boolean lifeFromStart,
      int renewAfterBlocks,
      boolean startAtRenewal,
      int indexes,
      @Nullable ThroughHub throughHub,
      @Nullable SharedDeadline sharedDeadline) {}

  /** Both bounds are included. */
  public record Range(long least, long most) {}

  /** Exactly this many of the book's contracts cross the hub. */
  public record ThroughHub(int hub, int contracts) {}

  /** The leases of this many of the book's contracts end in one block, and are not renewed. */
  public record SharedDeadline(int contracts, double atS) {}

  /** A stretch of steady traffic. Rates are a second. */
  public record Phase(
      String name,
      double seconds,
      double updates,
      double updateSkew,
      double opens,
      @Nullable Integer opensThroughHub,
      boolean opensChoosePath,
      double closes,
      double handOffs,
      double reroutes,
      double resizes,
      double trades,
      double curveMove,
      int markIndexes,
      boolean baseline) {}

  /** When the last phase ends. */
  public double seconds() {
    return phases.stream().mapToDouble(Phase::seconds).sum();
  }

  /** How many blocks are due in so many seconds. */
  public long blocksIn(double seconds) {
    return Math.round(seconds * 1000 / ledger.blockMs());
  }

  public boolean has(Act.Kind kind) {
    return acts.stream().anyMatch(act -> act.kind() == kind);
  }

  public boolean has(Fault.Kind kind) {
    return faults.stream().anyMatch(fault -> fault.kind() == kind);
  }

  /**
   * The hubs that have a standby, or that a machine, a fault or an act names. Each has a process of
   * its own.
   */
  public Set<Integer> namedHubs() {
    Set<Integer> named = new TreeSet<>(network.standbyHubs());
    Stream.concat(faults.stream().map(Fault::target), machines.stream().map(Size::target))
        .filter(target -> target.kind() == Target.Kind.HUB)
        .forEach(target -> named.add(target.number()));
    acts.stream().map(Act::hub).filter(Objects::nonNull).forEach(named::add);
    named.addAll(hubsApart());
    return named;
  }

  /** The hubs that share no keeper with another process. */
  public List<Integer> hubsApart() {
    return faults.stream()
        .map(Fault::target)
        .filter(Target::setsAHubApart)
        .map(Target::number)
        .distinct()
        .sorted()
        .toList();
  }

  /** The numbers of such a hub's keepers, which follow those of the shared ones. */
  public List<Integer> ownKeepersOf(int hub) {
    int first = network.keepers() + network.keepersPerNode() * hubsApart().indexOf(hub);
    return IntStream.range(first, first + network.keepersPerNode()).boxed().toList();
  }

  public int allKeepers() {
    return network.keepers() + network.keepersPerNode() * hubsApart().size();
  }

  /** The traders that a machine names. Each has a process of its own. */
  public Set<Integer> tradersApart() {
    return machines.stream()
        .map(Size::target)
        .filter(target -> target.kind() == Target.Kind.TRADER)
        .map(Target::number)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Random numbers that depend only on the seed and on what they are for. */
  public SplittableRandom random(String purpose) {
    return new SplittableRandom(
        Hash.of((seed + " " + purpose).getBytes(StandardCharsets.UTF_8)).w0());
  }
}
