package org.keelrow.drill.load;

import org.keelrow.drill.market.Indexes;
import org.keelrow.drill.run.Driver;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;

/** Posts every index's value as each date begins, for as long as the drill runs. */
public final class Publisher implements Driver.Source {
  private final Run run;
  private final Complaints complaints;
  private int posted;

  public Publisher(Run run) {
    this.run = run;
    this.complaints = new Complaints(run);
  }

  @Override
  public boolean tick(long now) {
    Indexes indexes = run.market().indexes();
    int today = indexes.dateAt(run.chain().height());
    if (today > posted) {
      posted = today;
      run.driver()
          .send(
              run.market().roster().publisher(),
              Requests.postFixings(indexes, today),
              null,
              (result, _) -> complaints.note("a fixing", result));
    }
    return true;
  }
}
