package org.keelrow.drill.load;

import org.keelrow.drill.market.Indexes;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;

/**
 * Posts every index's value as each date begins, and at first those that are past, until it is
 * stopped.
 */
public final class Publisher implements Driver.Source {
  private final Run run;
  private final Complaints complaints;
  private int posted;
  private boolean stopped;

  public Publisher(Run run) {
    this.run = run;
    this.complaints = new Complaints(run);
  }

  /** Returns once it will send no more, so that the audit finds no request still on its way. */
  public void stop() {
    run.driver().call(() -> stopped = true);
  }

  @Override
  public boolean tick(long now) {
    if (stopped) {
      return false;
    }
    Indexes indexes = run.market().indexes();
    long height = run.chain().height();
    if (posted == 0) {
      posted = indexes.pricingDates(height).getFirst() - 1;
    }
    while (posted < indexes.dateAt(height)) {
      posted++;
      run.driver()
          .send(
              run.market().roster().publisher(),
              Requests.postFixings(indexes, posted),
              null,
              (result, _) -> complaints.note("a fixing", result));
    }
    return true;
  }
}
