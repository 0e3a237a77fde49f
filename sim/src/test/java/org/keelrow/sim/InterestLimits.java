package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/**
 * From edition 5 on, a hand-off costs an honest first end no more than its newest term gives, up to
 * the first pot or the end of the first notice. Nothing else stops a hub's interest.
 */
final class InterestLimits {
  private record Sent(int sender, Hash lease) {}

  private final World world;
  private final Set<Sent> notices = new HashSet<>();
  private final Set<Sent> claims = new HashSet<>();
  private final Map<Hash, Status.Lease> last = new HashMap<>();
  private final Map<Hash, Long> endsBy = new HashMap<>();

  InterestLimits(World world) {
    this.world = world;
  }

  void watch() {
    world.chain.readers.add(this::onSubmission);
    world.chain.watchers.add(block -> block.statuses().forEach(this::onStatus));
  }

  private void onSubmission(Submission submission) {
    if (submission instanceof Tx tx) {
      for (Item item : tx.items()) {
        if (item instanceof Item.LeaseNotice notice) {
          notices.add(new Sent(tx.sender(), notice.terms().address()));
        } else if (item instanceof Item.ClaimLease claim) {
          claims.add(new Sent(tx.sender(), claim.terms().address()));
        }
      }
    }
  }

  private void onStatus(Status status) {
    if (!(status instanceof Status.Lease lease)) {
      return;
    }
    Status.Lease before = last.put(lease.address(), lease);
    Status.Rules rules = world.chain.ledger.rules();
    boolean mayStop = false;
    if (before != null
        && before.window() instanceof Status.Window window
        && window.end() == world.height()
        && lease.window() == null
        && rules.edition().number() >= 5) {
      Sent sent = new Sent(window.sender(), lease.address());
      if (before.isBeingJudged()) {
        long handedOff = requireNonNull(before.pot()).height();
        endsBy.merge(lease.address(), handedOff, Math::min);
        mayStop = lease.stoppedAt() == handedOff;
      } else if (notices.contains(sent)) {
        // A status does not say whether a claim or a notice opened its window.
        if (!claims.contains(sent)) {
          endsBy.merge(lease.address(), window.end(), Math::min);
        }
        mayStop = lease.stoppedAt() == window.end();
      }
      if (lease.verdict() instanceof Verdict.HandedOff verdict && window.opened() >= rules.from()) {
        checkFirstEnd(lease, verdict);
      }
    }
    long stopped = before == null ? 0 : before.stoppedAt();
    Check.HUB_REPAID.that(
        lease.stoppedAt() == stopped || (stopped == 0 && mayStop),
        "the interest stopped for no reason: %s",
        lease);
  }

  private void checkFirstEnd(Status.Lease lease, Verdict verdict) {
    LeaseTerms terms = world.archive.terms(lease.address());
    int payer = terms.parties().getFirst();
    int defended = newestDefended(payer, lease.address());
    if (!world.plan.isHonest(payer) || defended == 0) {
      return;
    }
    long end =
        Math.min(
            requireNonNull(lease.pot()).height(),
            endsBy.getOrDefault(lease.address(), Long.MAX_VALUE));
    List<List<Long>> allowed =
        world.archive.versionsOfLease(lease.address()).stream()
            .filter(
                version -> version instanceof LeaseVersion.Active term && term.number() >= defended)
            .filter(version -> world.archive.hasSigned(payer, lease.address(), version))
            .map(LeaseVersion.Active.class::cast)
            .map(
                term ->
                    term.endingAt(Math.max(term.from(), end))
                        .earnedBy(end, terms.total(), Plan.BLOCK_MS))
            .toList();
    for (int hub = 0; hub < terms.hubs(); hub++) {
      int at = hub;
      // Terms at one price can differ by a cent of rounding.
      long most = allowed.stream().mapToLong(cents -> cents.get(at)).max().orElseThrow() + 1;
      Check.END_PAID.that(
          verdict.interest().get(hub) <= most,
          "%s owed hub %d at most %d by block %d, and pays %s on %s",
          world.host(payer),
          hub,
          most,
          end,
          verdict.interest(),
          lease.address());
    }
  }

  private int newestDefended(int payer, Hash lease) {
    return world.defences.of(payer, lease).values().stream()
        .mapToInt(
            answer ->
                ((Answer.OnLease) answer).version().version() instanceof LeaseVersion.Active term
                    ? term.number()
                    : 0)
        .max()
        .orElse(0);
  }
}
