package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;

/**
 * Until the last phase ends, a hub claims the unjudged pots of its leases with nothing shown, as
 * fast as blocks take them. That costs it no bond, and sends back each pot that is not answered
 * for, although hubs have repaid on it.
 */
record ChallengePots(Stage stage, Act act) implements Play {
  /** Several times what a block takes. */
  private static final int MOST_WAITING = 6_000;

  private static final int REPEAT_BLOCKS = 8;

  @Override
  public Score perform() {
    int hub = requireNonNull(act.hub());
    Run run = stage.run();
    Params params = run.network().params();
    stage.misconduct().cheats(hub);
    Map<Hash, Long> expiries = new HashMap<>();
    Set<Hash> taken = new HashSet<>();
    while (System.nanoTime() - run.nanosAt(run.scenario().seconds()) < 0) {
      long height = stage.ledger().height();
      List<Hash> unsent = new ArrayList<>();
      int waiting = 0;
      for (Status.Lease lease : stage.ledger().leases()) {
        Hash address = lease.address();
        if (lease.window() != null) {
          if (isClaimedBy(lease, hub) && expiries.containsKey(address)) {
            taken.add(address);
          }
        } else if (expiries.getOrDefault(address, 0L) >= height) {
          waiting++;
        } else if (isTarget(lease, hub)) {
          unsent.add(address);
        }
      }
      List<Hash> next = unsent.stream().limit(Math.max(0, MOST_WAITING - waiting)).toList();
      next.forEach(lease -> expiries.put(lease, height + REPEAT_BLOCKS));
      List<Item.ClaimPot> claims =
          next.stream().map(lease -> new Item.ClaimPot(lease, null)).toList();
      Tx.pack(run.network(), hub, run.signer(hub), height + REPEAT_BLOCKS, claims)
          .forEach(run.ledger()::submit);
      Threads.sleep(Duration.ofMillis(params.blockMs()));
    }
    // The audit must see the windows of the last claims.
    long last = stage.ledger().height() + REPEAT_BLOCKS;
    Threads.await(run.patience(), () -> stage.ledger().height() >= last);
    stage.ledger().leases().stream()
        .filter(lease -> isClaimedBy(lease, hub))
        .map(Status.Lease::address)
        .filter(expiries::containsKey)
        .forEach(taken::add);
    return new Score(expiries.size(), taken.size());
  }

  private static boolean isClaimedBy(Status.Lease lease, int party) {
    Status.Window window = lease.window();
    return window != null && window.sender() == party;
  }

  private boolean isTarget(Status.Lease lease, int hub) {
    return lease.unjudged() != null
        && lease.accounts().contains(hub)
        && lease.address().spread(1_000_000) < act.share() * 1_000_000;
  }
}
