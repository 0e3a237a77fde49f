package org.keelrow.drill.scenario;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exit that a drill times.
 *
 * @param atS when its clock starts
 * @param deathAtS when the last fault before that struck the hub, if one did
 * @param left this hub, and every other that a {@code dispute_all} names
 * @param baseline the quiet time that its costs are compared with
 */
public record Exit(
    int hub, double atS, @Nullable Double deathAtS, Set<Integer> left, Span baseline) {
  private static final double BASELINE_S = 15;

  /** In seconds from time 0. */
  public record Span(double fromS, double untilS) {
    public double seconds() {
      return untilS - fromS;
    }
  }

  /**
   * From the first {@code dispute_all}. With {@code silent_hub_s} set, it is from the first fault
   * on a hub that lasts to the end, if that wait is over before any such act.
   */
  public static Optional<Exit> of(Scenario scenario) {
    Set<Integer> disputed = disputes(scenario).map(Act::hub).collect(Collectors.toSet());
    Optional<Exit> prompted =
        disputes(scenario)
            .min(Comparator.comparingDouble(Act::atS))
            .map(act -> after(scenario, Objects.requireNonNull(act.hub()), act.atS(), disputed));
    double word = prompted.map(Exit::atS).orElse(Double.POSITIVE_INFINITY);
    int silence = scenario.network().silentHubS();
    return onHubs(scenario)
        .filter(fault -> fault.forS() == null && silence > 0 && fault.atS() + silence < word)
        .min(Comparator.comparingDouble(Fault::atS))
        .map(
            fault -> {
              int hub = fault.target().number();
              Set<Integer> left = new HashSet<>(disputed);
              left.add(hub);
              return after(scenario, hub, fault.atS(), left);
            })
        .or(() -> prompted);
  }

  private static Exit after(Scenario scenario, int hub, double atS, Set<Integer> left) {
    Double death =
        onHubs(scenario)
            .filter(fault -> fault.target().number() == hub && fault.atS() <= atS)
            .map(Fault::atS)
            .max(Double::compare)
            .orElse(null);
    return new Exit(hub, atS, death, left, baseline(scenario, death == null ? atS : death));
  }

  /** The phase that is marked as such, or else the time just before the hub was lost. */
  private static Span baseline(Scenario scenario, double lostAtS) {
    double fromS = 0;
    for (Scenario.Phase phase : scenario.phases()) {
      if (phase.baseline() && fromS < lostAtS) {
        return new Span(fromS, Math.min(fromS + phase.seconds(), lostAtS));
      }
      fromS += phase.seconds();
    }
    return new Span(Math.max(0, lostAtS - BASELINE_S), lostAtS);
  }

  private static Stream<Act> disputes(Scenario scenario) {
    return scenario.acts().stream().filter(act -> act.kind() == Act.Kind.DISPUTE_ALL);
  }

  private static Stream<Fault> onHubs(Scenario scenario) {
    return scenario.faults().stream()
        .filter(Fault::stops)
        .filter(fault -> fault.target().kind() == Target.Kind.HUB);
  }
}
