package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** When each process made and received an exit's repayments, so that a late one can be named. */
final class ExitSpread {
  private final Map<String, SortedMultiset<Double>> paid = new TreeMap<>();
  private final Map<String, SortedMultiset<Double>> received = new TreeMap<>();

  void add(String payer, String payee, double seconds) {
    paid.computeIfAbsent(payer, _ -> TreeMultiset.create()).add(seconds);
    received.computeIfAbsent(payee, _ -> TreeMultiset.create()).add(seconds);
  }

  void report(ObjectNode entry) {
    list(entry.putArray("payers"), paid);
    list(entry.putArray("payees"), received);
  }

  private static void list(ArrayNode rows, Map<String, SortedMultiset<Double>> times) {
    times.forEach(
        (process, seconds) ->
            rows.addObject()
                .put("process", process)
                .put("repayments", seconds.size())
                .put("half_s", rank(seconds, 0.5))
                .put("p90_s", rank(seconds, 0.9))
                .put("last_s", rank(seconds, 1)));
  }

  private static double rank(SortedMultiset<Double> seconds, double share) {
    return List.copyOf(seconds).get((int) Math.ceil(share * seconds.size()) - 1);
  }
}
