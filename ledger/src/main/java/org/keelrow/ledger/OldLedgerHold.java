package org.keelrow.ledger;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Census;
import org.keelrow.net.Problem;

/**
 * Keepers of 0.7.0 and earlier cannot follow this release. So a ledger that is still at such an
 * edition makes no block, and no window runs, until all members' nodes are back or its operator
 * puts the new edition in force. No later ledger ever waits.
 */
final class OldLedgerHold {
  private static final Duration PACE = Duration.ofMillis(500);

  private final Chain chain;
  private final Followers followers;
  private final BooleanSupplier caughtUp;
  private volatile boolean lifted;
  private volatile Census.@Nullable Some away;

  OldLedgerHold(Chain chain, Followers followers, BooleanSupplier caughtUp) {
    this.chain = chain;
    this.followers = followers;
    this.caughtUp = caughtUp;
  }

  boolean isOn() {
    return !lifted && chain.rules().edition().number() < Census.OLDEST_SERVED;
  }

  @Nullable Problem problem() {
    return isOn() && away instanceof Census.Some members
        ? Problem.waitingFor(
            Census.UNDEFENDED,
            "the nodes and keepers of %s to follow the ledger with this release, and makes no block. See 'keelrow replica upgrade'"
                .formatted(members.inWords()))
        : null;
  }

  void review() throws InterruptedException {
    if (isOn() && caughtUp.getAsBoolean()) {
      Census census = followers.take();
      lifted = chain.height() == 0 || !census.mayBeUndefended();
      away = census.away();
    }
    Thread.sleep(PACE);
  }
}
