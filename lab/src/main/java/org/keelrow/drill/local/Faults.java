package org.keelrow.drill.local;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.TextFiles;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Fault;
import org.keelrow.drill.scenario.Target;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.rig.Member;
import org.keelrow.rig.Pair;

/** Does a scenario's faults to a local network, and times each recovery. */
public final class Faults implements Hooks {
  private static final Duration LEADER_PATIENCE = Duration.ofSeconds(10);
  private static final Duration SERVING_PATIENCE = Duration.ofSeconds(5);

  /** What became of one of the file's faults, over all the times that it struck. */
  private static final class Tally {
    final List<String> hit = new CopyOnWriteArrayList<>();
    final List<Double> recoveries = new CopyOnWriteArrayList<>();
    final List<Double> takeovers = new CopyOnWriteArrayList<>();
  }

  private final Run run;
  private final LocalNetwork network;
  private final List<Fault> faults;
  private final List<Tally> tallies;
  private final Queue<Thread> strikes = new ConcurrentLinkedQueue<>();
  private final Queue<Thread> recoveries = new ConcurrentLinkedQueue<>();

  public Faults(Run run, LocalNetwork network) {
    this.run = run;
    this.network = network;
    this.faults = run.scenario().faults();
    this.tallies = faults.stream().map(_ -> new Tally()).toList();
  }

  @Override
  public void beforeTimeZero() {
    faults.stream()
        .filter(fault -> fault.kind() == Fault.Kind.ROLLBACK)
        .flatMap(fault -> candidates(fault.target()).stream())
        .distinct()
        .forEach(Member::saveDisk);
  }

  @Override
  public void atTimeZero() {
    for (int i = 0; i < faults.size(); i++) {
      int number = i;
      strikes.add(run.threads().start("fault", () -> repeat(number)));
    }
  }

  @Override
  public void perform(Act act) {
    if (act.kind() == Act.Kind.WITHHOLD) {
      network.withhold(Objects.requireNonNull(act.hub()));
    }
  }

  @Override
  public void atLastPhaseEnd() {
    network.endWithholding();
    // A thread adds to these queues only before it ends.
    Stream.of(strikes, recoveries)
        .forEach(
            threads -> {
              while (!threads.isEmpty()) {
                Threads.join(threads.remove());
              }
            });
    network.awaitReady();
  }

  @Override
  public void report(ObjectNode report) {
    ArrayNode entries = report.putArray("faults");
    for (int i = 0; i < faults.size(); i++) {
      Tally tally = tallies.get(i);
      ObjectNode entry = entries.addObject();
      entry
          .put("do", faults.get(i).kind().toString())
          .put("target", faults.get(i).target().toString());
      entry.put("serving_again_s", longest(tally.recoveries));
      if (!tally.takeovers.isEmpty()) {
        entry.put("takeover_s", longest(tally.takeovers));
      }
      tally.hit.forEach(entry.putArray("processes")::add);
    }
  }

  private static double longest(List<Double> seconds) {
    return Math.round(Collections.max(seconds) * 100) / 100.0;
  }

  private void repeat(int number) {
    Fault fault = faults.get(number);
    SplittableRandom random = run.scenario().random("fault " + number);
    double last = run.scenario().seconds();
    for (double at = fault.atS();
        at < last;
        at += Objects.requireNonNullElse(fault.everyS(), last)) {
      Threads.sleepUntil(run.nanosAt(at));
      List<Member> victims = victims(fault.target(), random);
      double until = Math.min(last, at + Objects.requireNonNullElse(fault.forS(), last));
      strikes.add(
          run.threads().start("strike", () -> strike(fault, victims, until, tallies.get(number))));
    }
  }

  private void strike(Fault fault, List<Member> victims, double until, Tally tally) {
    List<String> names = victims.stream().map(victim -> victim.child().name()).toList();
    tally.hit.addAll(names);
    run.log(fault.kind() + " " + String.join(", ", names));
    AtomicBoolean recovered = new AtomicBoolean();
    if (fault.stops()) {
      run.scenario()
          .network()
          .standbyHubs()
          .forEach(hub -> timeTakeover(hub, victims, recovered, tally));
    }
    atOnce(victims, victim -> begin(victim, fault));
    Threads.sleepUntil(run.nanosAt(until));
    long ended = System.nanoTime();
    atOnce(victims, victim -> end(victim, fault));
    recoveries.add(
        run.threads()
            .start(
                "recovery",
                () -> {
                  timeRecovery(fault, victims, ended, tally);
                  recovered.set(true);
                }));
  }

  /** Only if the fault hits the copy that serves, and spares the other. */
  private void timeTakeover(int hub, List<Member> victims, AtomicBoolean recovered, Tally tally) {
    Pair pair = pairOf(hub);
    List<Member> hit = pair.copies().stream().filter(victims::contains).toList();
    if (hit.size() == 1 && pair.serving().filter(hit::contains).isPresent()) {
      var timer = new TakeoverTimer(run, hub, pair, hit.getFirst());
      recoveries.add(
          run.threads()
              .start(
                  "takeover",
                  () ->
                      timer
                          .await(() -> recovered.get() && pair.serving().isPresent())
                          .ifPresent(
                              seconds -> {
                                tally.takeovers.add(seconds);
                                run.log(
                                    "hub:%d is served by its other copy, after %.2f s"
                                        .formatted(hub, seconds));
                              })));
    }
  }

  private Pair pairOf(int hub) {
    return network.rig().pair(run.nodeOf(hub).name()).orElseThrow();
  }

  private void begin(Member victim, Fault fault) {
    switch (fault.kind()) {
      case WIPE -> victim.wipe();
      case SLOW -> {
        run.nodes().stream()
            .filter(node -> node.name().equals(victim.name()))
            .forEach(NodeApi::noteSlowed);
        victim.slow(limitOf(fault));
      }
      case ROLLBACK -> victim.rollBack();
      case KILL, PAUSE, ISOLATE -> victim.hold(holdOf(fault).orElseThrow());
      // An operator who is refused tries again, and that time counts.
      case SWITCHOVER ->
          Threads.await(run.patience(), () -> pairOf(fault.target().number()).switchOver(victim));
    }
  }

  private static void end(Member victim, Fault fault) {
    if (fault.stops()) {
      holdOf(fault).ifPresent(victim::release);
    } else {
      victim.lift(limitOf(fault));
    }
  }

  private static Member.Limit limitOf(Fault fault) {
    return new Member.Limit(fault.cpu(), fault.mbitS());
  }

  private static Optional<Member.Hold> holdOf(Fault fault) {
    return switch (fault.kind()) {
      case KILL, WIPE, ROLLBACK -> Optional.of(Member.Hold.KILLED);
      case PAUSE -> Optional.of(Member.Hold.PAUSED);
      case ISOLATE ->
          Optional.of(
              fault.target().kind() == Target.Kind.SITE
                  ? Member.Hold.SITE_CUT_OFF
                  : Member.Hold.CUT_OFF);
      case SLOW, SWITCHOVER -> Optional.empty();
    };
  }

  private void atOnce(List<Member> victims, Consumer<Member> action) {
    victims.stream()
        .map(victim -> run.threads().start("fault", () -> action.accept(victim)))
        .toList()
        .forEach(Threads::join);
  }

  private void timeRecovery(Fault fault, List<Member> victims, long ended, Tally tally) {
    // Other faults may keep it from serving until the last phase ends.
    Duration patience = run.patience().plusNanos(run.nanosAt(run.scenario().seconds()) - ended);
    for (Member victim : victims) {
      if (!Threads.await(patience, () -> network.rig().serves(victim))) {
        Home home = victim.child().home();
        throw new DrillException(
            "%s never served again. The end of %s:%n%s"
                .formatted(home.name(), home.log(), TextFiles.tail(home.log())));
      }
    }
    double seconds = (System.nanoTime() - ended) / 1e9;
    tally.recoveries.add(seconds);
    run.log(
        "%s serves again, %.1f s after the end of its %s"
            .formatted(fault.target(), seconds, fault.kind()));
  }

  private List<Member> victims(Target target, SplittableRandom random) {
    List<Member> candidates = candidates(target);
    return switch (target.kind()) {
      case ANY -> List.of(candidates.get(random.nextInt(candidates.size())));
      case LEDGER_LEADER -> {
        Threads.await(LEADER_PATIENCE, () -> leader().isPresent());
        // While other faults leave the ledger without a leader, any replica is as good a target.
        yield List.of(candidates.get(leader().orElse(0)));
      }
      case HUB -> candidates.size() == 1 ? candidates : List.of(serving(pairOf(target.number())));
      case TRADER, TRADER_ALL, KEEPER, KEEPER_ALL, LEDGER, LEDGER_ALL, SITE, CAMP, REST, ALL ->
          candidates;
    };
  }

  private List<Member> candidates(Target target) {
    int number = target.number();
    return switch (target.kind()) {
      case HUB -> network.copiesOf(run.nodeOf(number).name());
      case TRADER ->
          List.of(network.rig().member(run.nodeOf(run.market().roster().trader(number)).name()));
      case TRADER_ALL ->
          IntStream.range(0, run.market().roster().traders())
              .mapToObj(trader -> run.nodeOf(run.market().roster().trader(trader)).name())
              .distinct()
              .map(network.rig()::member)
              .toList();
      case KEEPER -> List.of(network.rig().member(Blueprints.keeper(number)));
      case KEEPER_ALL ->
          IntStream.range(0, run.scenario().allKeepers())
              .mapToObj(i -> network.rig().member(Blueprints.keeper(i)))
              .toList();
      case LEDGER -> List.of(network.rig().member(Blueprints.replica(number)));
      case LEDGER_LEADER, LEDGER_ALL ->
          replicas().mapToObj(i -> network.rig().member(Blueprints.replica(i))).toList();
      case SITE ->
          network.rig().members().stream().filter(member -> member.site() == number).toList();
      case CAMP -> campOf(number);
      case REST -> {
        List<Member> rest = new ArrayList<>(network.rig().members());
        rest.removeAll(campOf(number));
        rest.removeAll(candidates(new Target(Target.Kind.LEDGER_ALL, 0)));
        yield rest;
      }
      case ANY, ALL -> network.rig().members();
    };
  }

  private List<Member> campOf(int hub) {
    return Stream.concat(
            network.copiesOf(run.nodeOf(hub).name()).stream(),
            run.scenario().ownKeepersOf(hub).stream()
                .map(Blueprints::keeper)
                .map(network.rig()::member))
        .toList();
  }

  /** While other faults leave a hub with no copy that serves, either is as good a target. */
  private static Member serving(Pair pair) {
    Threads.await(SERVING_PATIENCE, () -> pair.serving().isPresent());
    return pair.serving().orElse(pair.copies().getFirst());
  }

  private OptionalInt leader() {
    var states = replicas().mapToObj(run.ledger()::describe).toList();
    return replicas()
        .filter(
            i ->
                states
                    .get(i)
                    .join()
                    .filter(state -> state.role() == ReplicaState.Role.LEADER)
                    .isPresent())
        .findFirst();
  }

  private IntStream replicas() {
    return IntStream.range(0, run.scenario().replicas());
  }
}
