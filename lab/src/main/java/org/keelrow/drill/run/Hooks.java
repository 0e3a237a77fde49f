package org.keelrow.drill.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.keelrow.drill.scenario.Act;

/**
 * Something that takes part in a drill at set points, which are listed here in order. They may
 * block. An exception ends the drill with a failure.
 */
public interface Hooks {
  /** The book is open, and no traffic runs. */
  default void beforeTimeZero() {}

  /** The first phase has just started. This must return at once. */
  default void atTimeZero() {}

  /** At the act's time, on a thread of its own. */
  default void perform(Act act) {}

  /** The last phase is over. It returns once every process serves. */
  default void atLastPhaseEnd() {}

  /** Every process serves again, every act has returned and the traffic has had its replies. */
  default void afterPhases() {}

  /** With {@code cash_out}: every contract is settled, and every channel closed on the ledger. */
  default void afterCashOut() {}

  /** Adds to the report. The drill fails unless {@code audit.violations} ends up 0. */
  default void report(ObjectNode report) {}
}
