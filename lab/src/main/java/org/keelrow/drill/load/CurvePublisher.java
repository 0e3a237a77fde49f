package org.keelrow.drill.load;

import org.keelrow.drill.market.CurvePlan;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Run;

/**
 * Seals the planned curves, one at a time and in order. It repeats the last before that grows too
 * old to trade on. For the driver's thread.
 */
final class CurvePublisher implements Driver.Source {
  private static final int DAYS_TO_REPEAT = 10;

  private final Run run;
  private final CurvePlan plan;
  private final Complaints complaints;
  private int wanted;
  private int latest = -1;
  private int posts;
  private boolean posting;
  private boolean repeats = true;
  private long postedAt;

  CurvePublisher(Run run) {
    this.run = run;
    this.plan = run.market().curves();
    this.complaints = new Complaints(run);
  }

  /** The number in the plan of the last curve that was sent. */
  int latest() {
    return latest;
  }

  void move() {
    wanted++;
    postIfDue();
  }

  /** It still posts the moves that it owes. */
  void stop() {
    repeats = false;
  }

  @Override
  public boolean tick(long now) {
    postIfDue();
    return repeats;
  }

  private void postIfDue() {
    boolean isOld = repeats && run.chain().height() >= postedAt + DAYS_TO_REPEAT * plan.day();
    if (posting || (latest == wanted && !isOld)) {
      return;
    }
    posting = true;
    latest = Math.min(wanted, latest + 1);
    run.driver()
        .send(
            run.market().roster().publisher(),
            new PortfolioRequests(run.market()).postCurve(latest, posts++),
            null,
            (result, _) -> {
              complaints.note("a curve", result);
              posting = false;
              postedAt = run.chain().height();
              postIfDue();
            });
  }
}
