package org.keelrow.node.api.common;

import com.google.common.collect.Maps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.party.contract.Paths;

/**
 * The path of a quote, whose hubs have just been pinged.
 *
 * @param hubs the best path on which all answer or, if there is none, the best; empty if no path
 *     can carry the stakes
 * @param silent the hubs that did not
 */
public record QuotedPath(List<Integer> hubs, Set<Integer> silent) {
  /** Each path with a hub that is not yet known to be silent costs a wait. */
  private static final int MOST_WAITS = 3;

  /** The path that an open would take if its owner named none. Blocks. */
  public static QuotedPath best(
      PathRoom room, int peer, Summary summary, IntFunction<CompletableFuture<Boolean>> ping) {
    return find(
        ping, silent -> cheapest(room, peer, summary, silent, hub -> summary.doubts(hub, peer)));
  }

  /** As an open does, it begins with a channel that has room, if any has. */
  public static List<Integer> cheapest(
      PathRoom room, int peer, Summary summary, Set<Integer> silent, IntPredicate doubted) {
    Function<IntPredicate, List<Integer>> search =
        first ->
            Paths.cheapestVia(
                first,
                room.host().directory(),
                room.account(),
                peer,
                room.stakes(),
                summary.policy().trading().maxRatePpm(),
                silent::contains,
                doubted);
    List<Integer> hubs = search.apply(room::hasRoomWith);
    return hubs.isEmpty() ? search.apply(_ -> true) : hubs;
  }

  /**
   * Blocks.
   *
   * @param search gives the best path without some hubs, or an empty list
   */
  public static QuotedPath find(
      IntFunction<CompletableFuture<Boolean>> ping, Function<Set<Integer>, List<Integer>> search) {
    Set<Integer> silent = new LinkedHashSet<>();
    List<Integer> best = search.apply(silent);
    List<Integer> hubs = best;
    long endNanos = System.nanoTime() + MOST_WAITS * Credits.PING_WAIT.toNanos();
    while (!hubs.isEmpty() && System.nanoTime() - endNanos < 0) {
      var answers = Maps.toMap(hubs, ping::apply);
      if (!silent.addAll(Maps.filterValues(answers, answer -> !answer.join()).keySet())) {
        return new QuotedPath(hubs, silent);
      }
      hubs = search.apply(silent);
    }
    return new QuotedPath(best, silent);
  }
}
