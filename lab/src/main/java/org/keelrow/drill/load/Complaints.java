package org.keelrow.drill.load;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;

/**
 * Shows the first few refusals of each kind. The report counts them all. For the driver's thread.
 */
final class Complaints {
  private static final int SHOWN = 2;

  private final Run run;
  private final Map<String, Integer> seen = new HashMap<>();

  Complaints(Run run) {
    this.run = run;
  }

  void note(String what, Result result) {
    if (!Requests.isDone(result) && seen.merge(what + result.getCode(), 1, Integer::sum) <= SHOWN) {
      run.log(what + " failed: " + Requests.failureOf(result) + ", " + result.getDetail());
    }
  }
}
