package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * Promise 4's count, in any weather: a lease costs an honest hub at most one claim, one hand-off
 * and one claim on a pot, and a channel one claim. {@link Exits} checks which channels it may
 * claim.
 */
final class ExitCosts {
  private record Step(int hub, String kind, Object subject) {}

  private final World world;
  private final Map<Step, Integer> taken = new HashMap<>();

  /** All that hubs have asked of the ledger, however often each was repeated. */
  private final Set<Step> asked = new HashSet<>();

  /** By hub and lease. */
  private final Map<List<Object>, Step> lastClaims = new HashMap<>();

  ExitCosts(World world) {
    this.world = world;
  }

  void watch() {
    world.chain.readers.add(this::onSubmission);
    world.chain.watchers.add(block -> block.statuses().forEach(this::onStatus));
  }

  private void onSubmission(Submission submission) {
    if (submission instanceof Tx tx && isAnHonestHub(tx.sender())) {
      for (Item item : tx.items()) {
        boolean isNew = asked.add(stepOf(tx.sender(), item));
        if (item instanceof Item.ClaimLease claim) {
          onLeaseClaim(tx.sender(), claim, isNew);
        }
      }
    }
  }

  private void onStatus(Status status) {
    Subject.Dispute dispute = Subject.dispute(status);
    Status.Window window = dispute == null ? null : dispute.window();
    if (dispute != null
        && window != null
        && window.opened() == world.height()
        && !(status instanceof Status.Channel channel && channel.isUsable())
        && isAnHonestHub(window.sender())) {
      if (status instanceof Status.Lease lease && lease.isBeingJudged()) {
        take(new Step(window.sender(), "pot claim", lease.address()));
      } else if (status instanceof Status.Lease lease
          && (lease.pot() == null || lease.unjudged() != null)) {
        take(requireNonNull(lastClaims.get(List.of(window.sender(), lease.address()))));
      } else {
        take(
            new Step(
                window.sender(),
                status instanceof Status.Lease ? "hand-off" : "channel claim",
                dispute.subject()));
      }
    }
    if (status instanceof Status.Lease lease
        && lease.unjudged() != null
        && isAnHonestHub(lease.unjudged().sender())
        && requireNonNull(lease.pot()).height() == world.height()) {
      take(new Step(lease.unjudged().sender(), "hand-off", lease.address()));
    }
    if (status instanceof Status.Balance balance && isAnHonestHub(balance.account())) {
      List<Step> steps = asked.stream().filter(step -> step.hub == balance.account()).toList();
      Check.LEAVES_ALONE.that(
          balance.feesPaid() - world.chain.feesOfRepeats.getOrDefault(balance.account(), 0L)
              <= steps.stream().mapToLong(this::priceOf).sum(),
          "a hub paid for more than its %d steps on the ledger: %s",
          steps.size(),
          balance);
    }
  }

  /** A hub that signs another version has chosen to stay, and leaves afresh from that one. */
  private void onLeaseClaim(int hub, Item.ClaimLease claim, boolean isNew) {
    Hash lease = claim.terms().address();
    // One that shows nothing was made when version 1 was the last, whatever was signed on its way.
    long signed =
        claim.version() == null
            ? 1
            : world.archive.versionsOfLease(lease).stream()
                .filter(version -> world.archive.hasSigned(hub, lease, version))
                .count();
    Step step = new Step(hub, "lease claim", List.of(lease, signed));
    lastClaims.put(List.of(hub, lease), step);
    // A claim with CLOSED opens no window, so no status says whose it was.
    if (isNew && closes(claim)) {
      take(step);
    }
  }

  /** A channel that a hub opens again has a price of its own. Every other step costs one fee. */
  private long priceOf(Step step) {
    Params params = world.plan.params();
    return step.subject instanceof Item.OpenChannel open
        ? Math.max(params.fee(), world.chain.directory.priceOf(open, params))
        : params.fee();
  }

  private void take(Step step) {
    Check.LEAVES_ALONE.that(taken.merge(step, 1, Integer::sum) == 1, "a second %s", step);
  }

  private Step stepOf(int hub, Item item) {
    return switch (item) {
      case Item.ClaimLease claim ->
          new Step(hub, closes(claim) ? "close" : "lease claim", claim.terms());
      case Item.HandOff handOff -> new Step(hub, "hand-off", handOff.terms());
      case Item.FastHandOff handOff -> new Step(hub, "hand-off", handOff.terms());
      case Item.ClaimPot claim -> new Step(hub, "pot claim", claim.lease());
      case Item.ClaimChannel claim -> new Step(hub, "channel claim", claim.channel());
      case Item.PayProxy pay ->
          new Step(hub, "payout", List.of(pay.channel(), pay.proxy().proxy()));
      // A higher version clears what was proved, so each needs its own proof.
      case Item.ProveProxy proof ->
          new Step(hub, "proof", List.of(proof, world.chain.channel(proof.channel()).shown()));
      default -> new Step(hub, "errand", item);
    };
  }

  private static boolean closes(Item.ClaimLease claim) {
    return claim.version() != null && claim.version().version() instanceof LeaseVersion.Closed;
  }

  private boolean isAnHonestHub(int account) {
    return world.plan.isHub(account) && world.plan.isHonest(account);
  }
}
