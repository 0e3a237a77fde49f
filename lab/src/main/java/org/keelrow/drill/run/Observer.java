package org.keelrow.drill.run;

import org.keelrow.api.v1.Result;
import org.keelrow.protocol.chain.Block;

/**
 * Hears the record of a drill. All calls come in order on one thread, which is not the one that
 * sends the load; an observer that falls far behind slows that one down. Times are by {@link
 * System#nanoTime}.
 */
public interface Observer {
  /** A request is about to leave for the first time. It may take effect, even more than once. */
  default void onSent(Call call) {}

  /** Its outcome, DONE or FAILED, however late. A request that stays pending never gets one. */
  default void onResult(Call call, Result result, long nanos) {}

  /** A snapshot comes first, and again only if the ledger could not replay a gap. */
  default void onBlock(Block block, long nanos) {}
}
