package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * A hub claims its live leases with nothing shown, as fast as blocks take them. Such a claim costs
 * it no bond, and voids the lease unless it is answered.
 */
final class ClaimLive implements Play {
  private static final int REPEAT_BLOCKS = 5;

  private record Target(Hash address, LeaseTerms terms) {}

  private final Stage stage;
  private final Act act;
  private final int hub;
  private final List<Target> targets = new ArrayList<>();

  ClaimLive(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
    this.hub = requireNonNull(act.hub());
  }

  /** Only once, since listing a busy hub would disturb what the drill measures. */
  @Override
  public synchronized void collect() {
    if (targets.isEmpty()) {
      LeaseQuery live = LeaseQuery.newBuilder().addStages(Lease.Stage.ACTIVE).build();
      stage.ifUp(hub, () -> stage.exports().leases(hub, live, this::keep));
    }
  }

  @Override
  public synchronized Score perform() {
    Run run = stage.run();
    Params params = run.network().params();
    List<Target> chosen = stage.share(act, targets, Target::address);
    for (var target : chosen) {
      stage.misconduct().cheats(hub);
      stage.misconduct().disputes(target.terms.address());
    }
    List<Target> left = new ArrayList<>(chosen);
    long started = System.nanoTime();
    while (!left.isEmpty() && System.nanoTime() - started < run.patience().toNanos()) {
      long height = stage.ledger().height();
      List<Item.ClaimLease> claims =
          left.stream()
              .filter(target -> target.terms.armBy() <= height)
              .map(target -> new Item.ClaimLease(target.terms, null))
              .toList();
      Tx.pack(run.network(), hub, run.signer(hub), height + params.window(), claims)
          .forEach(run.ledger()::submit);
      Threads.sleep(Duration.ofMillis((long) REPEAT_BLOCKS * params.blockMs()));
      left.removeIf(target -> stage.ledger().lease(target.address) != null);
    }
    return new Score(chosen.size(), chosen.size() - left.size());
  }

  private boolean keep(Lease lease) {
    LeaseTerms terms = In.decode(lease.getDocuments().getTerms().toByteArray(), LeaseTerms::read);
    return targets.add(new Target(terms.address(), terms));
  }
}
