package org.keelrow.node.api.commands;

import com.google.common.collect.Maps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.keelrow.node.Host;
import org.keelrow.protocol.engine.Credits;

/**
 * The path of a quote, whose hubs have just been pinged.
 *
 * @param hubs the best path on which all answer or, if there is none, the best; empty if no path
 *     can carry the stakes
 * @param silent the hubs that did not
 */
record QuotedPath(List<Integer> hubs, Set<Integer> silent) {
  /** Each path with a hub that is not yet known to be silent costs a wait. */
  private static final int MOST_WAITS = 3;

  /**
   * Blocks.
   *
   * @param search gives the best path without some hubs, or an empty list
   */
  static QuotedPath find(Host host, int account, Function<Set<Integer>, List<Integer>> search) {
    Set<Integer> silent = new LinkedHashSet<>();
    List<Integer> best = search.apply(silent);
    List<Integer> hubs = best;
    long endNanos = System.nanoTime() + MOST_WAITS * Credits.PING_WAIT.toNanos();
    while (!hubs.isEmpty() && System.nanoTime() - endNanos < 0) {
      var answers = Maps.toMap(hubs, hub -> host.answers(account, hub));
      if (!silent.addAll(Maps.filterValues(answers, answer -> !answer.join()).keySet())) {
        return new QuotedPath(hubs, silent);
      }
      hubs = search.apply(silent);
    }
    return new QuotedPath(best, silent);
  }
}
