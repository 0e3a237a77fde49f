package org.keelrow.drill.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.keelrow.drill.market.Arrivals;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Zipf;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * One phase's open-loop load: each request is sent when it is due, whatever became of the others.
 */
public final class Traffic implements Driver.Source {
  /** The times of one kind of request, and what to do at each. */
  private record Flow(Arrivals arrivals, LongConsumer action) {}

  private final Run run;
  private final Scenario.Phase phase;
  private final double startsAtS;
  private final Operations operations;
  private final List<Flow> flows;
  private boolean started;

  private Traffic(
      Run run,
      Scenario.Phase phase,
      double startsAtS,
      Iterator<Deal> planned,
      Portfolios portfolios) {
    this.run = run;
    this.phase = phase;
    this.startsAtS = startsAtS;
    this.operations = new Operations(run, phase, portfolios);
    Flow updates =
        new Flow(
            arrivals("updates", phase.updates() * run.desks().part(new Zipf(phase.updateSkew()))),
            operations::update);
    this.flows =
        !run.share().leads()
            ? List.of(updates)
            : List.of(
                new Flow(
                    Arrivals.ofOpens(run.scenario(), phase),
                    due -> operations.open(planned.next(), due)),
                updates,
                new Flow(arrivals("closes", phase.closes()), operations::close),
                new Flow(arrivals("hand-offs", phase.handOffs()), operations::handOff),
                new Flow(arrivals("re-routes", phase.reroutes()), operations::reroute),
                new Flow(arrivals("resizes", phase.resizes()), operations::resize),
                new Flow(arrivals("trades", phase.trades()), operations::trade));
  }

  /** One for each phase. Added to the driver in this order, each waits for its turn. */
  public static List<Traffic> of(Run run, Portfolios portfolios) {
    Iterator<Deal> planned = run.market().deals().listIterator(run.market().book().size());
    List<Traffic> all = new ArrayList<>();
    double startsAtS = 0;
    for (Scenario.Phase phase : run.scenario().phases()) {
      all.add(new Traffic(run, phase, startsAtS, planned, portfolios));
      startsAtS += phase.seconds();
    }
    return all;
  }

  public Scenario.Phase phase() {
    return phase;
  }

  public double endsAtS() {
    return startsAtS + phase.seconds();
  }

  @Override
  public boolean tick(long now) {
    long start = run.nanosAt(startsAtS);
    if (now - start < 0) {
      return true;
    }
    if (!started) {
      started = true;
      operations.moveCurve();
      operations.markAll(start);
    }
    for (Flow flow : flows) {
      for (Arrivals times = flow.arrivals(); times.peek() <= now - start; times.advance()) {
        flow.action().accept(start + times.peek());
      }
    }
    return now - run.nanosAt(endsAtS()) <= 0;
  }

  /** For the driver's thread. A request that has no outcome yet counts as failed. */
  public ObjectNode report() {
    return operations.report();
  }

  /** For the driver's thread: its counts and times, for the leading driver to {@link #merge}. */
  public Out write(Out out) {
    operations.shared().forEach(out::put);
    return out;
  }

  /** For the driver's thread. */
  public void merge(In in) {
    operations.shared().forEach(meter -> meter.merge(in));
  }

  private Arrivals arrivals(String kind, double perSecond) {

    return new Arrivals(
        run.scenario().random(kind + " " + phase.name() + " " + run.share().index()),
        perSecond,
        phase.seconds());
  }
}
