package org.keelrow.drill.market;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.drill.market.PathPicker.Way;
import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.Target;
import org.keelrow.protocol.doc.Side;

/** Everything that follows from a scenario and its seed, the same on every machine. */
public final class Market {
  private static final int REROUTE_TRIES = 100;

  private final Scenario scenario;
  private final Roster roster;
  private final Indexes indexes;
  private final CurvePlan curves;
  private final PathPicker paths;
  private final List<Deal> deals = new ArrayList<>();
  private final Funding funding;

  public Market(Scenario scenario) {
    this.scenario = scenario;
    this.roster = Roster.of(scenario);
    this.indexes = new Indexes(scenario);
    this.curves = new CurvePlan(scenario, indexes);
    this.paths = new PathPicker(scenario, roster);
    planBook();
    scenario.phases().forEach(this::planOpens);
    this.funding = new Funding(scenario, roster, paths, deals, curves);
  }

  public Scenario scenario() {
    return scenario;
  }

  public Roster roster() {
    return roster;
  }

  public Indexes indexes() {
    return indexes;
  }

  public CurvePlan curves() {
    return curves;
  }

  public Funding funding() {
    return funding;
  }

  /** The book, and then the opens of every phase in the order in which they are due. */
  public List<Deal> deals() {
    return Collections.unmodifiableList(deals);
  }

  public List<Deal> book() {
    return deals().subList(0, scenario.book().contracts());
  }

  /** A hub's yearly rate, within a quarter of the scenario's. */
  public long ratePpm(int hub) {
    return Math.round(
        scenario.network().interestPpm() * scenario.random("rate " + hub).nextDouble(0.75, 1.25));
  }

  /** A path between a deal's ends whose channels exist and pass the test, if one turns up. */
  public Optional<List<Integer>> anotherPath(
      Deal deal, SplittableRandom random, Predicate<List<Integer>> usable) {
    for (int tries = 0; tries < REROUTE_TRIES; tries++) {
      Way way = paths.between(random, deal.first(), deal.second(), paths.length(random));
      if (way != null && isJoined(way.hubs()) && usable.test(way.hubs())) {
        return Optional.of(way.hubs());
      }
    }
    return Optional.empty();
  }

  private boolean isJoined(List<Integer> hubs) {
    return IntStream.range(1, hubs.size())
        .allMatch(i -> funding.joins(hubs.get(i - 1), hubs.get(i)));
  }

  private void planBook() {
    Scenario.Book book = scenario.book();
    SplittableRandom random = scenario.random("book");
    int hub = book.throughHub() == null ? PathPicker.NO_HUB : book.throughHub().hub();
    int toCross = book.throughHub() == null ? 0 : book.throughHub().contracts();
    int sharing = book.sharedDeadline() == null ? 0 : book.sharedDeadline().contracts();
    for (int left = book.contracts(); left > 0; left--) {
      boolean crosses = random.nextInt(left) < toCross;
      toCross -= crosses ? 1 : 0;
      Way way =
          paths.draw(random, crosses ? hub : PathPicker.NO_HUB, crosses ? PathPicker.NO_HUB : hub);
      plan(random, way, left <= sharing);
    }
  }

  private void planOpens(Scenario.Phase phase) {
    SplittableRandom random = scenario.random("deals " + phase.name());
    int through = Objects.requireNonNullElse(phase.opensThroughHub(), PathPicker.NO_HUB);
    Set<Integer> lost = phase.opensChoosePath() ? lostHubs() : Set.of();
    for (Arrivals opens = Arrivals.ofOpens(scenario, phase);
        opens.peek() != Long.MAX_VALUE;
        opens.advance()) {
      Way way = paths.draw(random, through, PathPicker.NO_HUB);
      // The channels are funded for this path, so the node has at least one to find.
      for (int tries = 0;
          tries < REROUTE_TRIES && !Collections.disjoint(way.hubs(), lost);
          tries++) {
        way = paths.draw(random, through, PathPicker.NO_HUB);
      }
      plan(random, way, false);
    }
  }

  /** The hubs that the scenario takes out for good. */
  private Set<Integer> lostHubs() {
    return Stream.concat(
            scenario.faults().stream()
                .filter(fault -> fault.stops() && fault.forS() == null)
                .flatMap(fault -> hubsOf(fault.target())),
            scenario.acts().stream()
                .filter(act -> act.kind() == Act.Kind.DISPUTE_ALL)
                .map(act -> Objects.requireNonNull(act.hub())))
        .collect(Collectors.toSet());
  }

  private Stream<Integer> hubsOf(Target target) {
    if (target.kind() == Target.Kind.SITE && scenario.network().sites() > 1) {
      return new SitePlan(scenario).hubsOnlyIn(target.number()).boxed();
    }
    return target.kind() == Target.Kind.HUB || target.kind() == Target.Kind.CAMP
        ? Stream.of(target.number())
        : Stream.empty();
  }

  private void plan(SplittableRandom random, Way way, boolean sharesDeadline) {
    Scenario.Range life = scenario.book().lifeBlocks();
    int index = random.nextInt(indexes.count());
    long firstStake = stake(random);
    long secondStake = stake(random);
    int lots = indexes.lotsFor(index, Math.min(firstStake, secondStake));
    boolean portfolio = deals.size() < scenario.book().portfolios();
    if (portfolio) {
      lots = curves.lotsFor(index, firstStake);
      firstStake = curves.stakeFor(index, lots);
      secondStake = firstStake;
    }
    deals.add(
        new Deal(
            deals.size(),
            way.first(),
            way.second(),
            way.hubs(),
            firstStake,
            secondStake,
            random.nextBoolean() ? Side.FIRST : Side.SECOND,
            index,
            lots,
            indexes.price(index, random),
            random.nextLong(life.least(), life.most() + 1),
            sharesDeadline,
            portfolio));
  }

  private long stake(SplittableRandom random) {
    Scenario.Range range = scenario.book().collateral();
    return Math.round(
        range.least() * Math.pow((double) range.most() / range.least(), random.nextDouble()));
  }
}
