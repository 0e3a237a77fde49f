package org.keelrow.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.ledger.Ledger;

/** Promises 6 and 7, judged after every block from what followers see. */
final class LedgerChecks {
  private final World world;
  private final Ledger ledger;
  private final long supply;

  /** The cents in each account, channel and pot. */
  private final Map<Object, Long> cents = new HashMap<>();

  /** The best answer that has reached the ledger in each open window. */
  private final Map<Object, Long> answered = new HashMap<>();

  private final Map<Object, Status.Window> windows = new HashMap<>();
  private final Map<Hash, Verdict> verdicts = new HashMap<>();

  LedgerChecks(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
    List<Integer> everyone = IntStream.rangeClosed(0, world.plan.accomplice()).boxed().toList();
    ledger.snapshot(everyone).statuses().forEach(this::count);
    supply = total();
  }

  /** Every simulated answer has good signatures, so no refusal excuses the ledger. */
  void onAnswer(Answer answer) {
    Status status = Subject.status(ledger, answer);
    if (status != null && answer.beats(status) && isAVersion(answer)) {
      answered.merge(Subject.of(answer), Subject.rank(answer), Math::max);
    }
  }

  /**
   * Cheats who hold a whole path can sign what is no version: a split of more than its total, or a
   * term for mandates before the ledger has any.
   */
  private boolean isAVersion(Answer answer) {
    if (!(answer instanceof Answer.OnLease shown)) {
      return true;
    }
    LeaseVersion version = shown.version().version();
    LeaseTerms terms = world.archive.terms(shown.lease());
    return version.fits(terms)
        && (!version.mandated()
            || ledger.rules().edition().hasMandates()
            || terms.parties().stream().anyMatch(world.plan::isHonest));
  }

  void onBlock(Block block) {
    Check.ANSWERS_LAND.that(
        block.transactions() <= world.plan.params().blockCap(),
        "block %d is over its cap",
        block.height());
    for (Status status : block.statuses()) {
      count(status);
      Subject.Dispute dispute = Subject.dispute(status);
      if (dispute != null) {
        checkWindow(dispute, block.height());
      }
      if (status instanceof Status.Lease lease && lease.verdict() != null) {
        Verdict first = verdicts.computeIfAbsent(lease.address(), _ -> lease.verdict());
        Check.HUB_REPAID.that(first.equals(lease.verdict()), "a second verdict: %s", lease);
      }
    }
    if (!block.statuses().isEmpty()) {
      Check.MONEY_CONSERVED.that(total() == supply, "the supply is off by %d", total() - supply);
    }
  }

  private void checkWindow(Subject.Dispute dispute, long height) {
    Status.Window window = dispute.window();
    if (window != null) {
      windows.put(dispute.subject(), window);
      return;
    }
    Status.Window ended = windows.remove(dispute.subject());
    Long rank = answered.remove(dispute.subject());
    Check.ANSWERS_LAND.that(
        rank == null || dispute.shown() >= rank, "an answer missed its window: %s", dispute);
    Check.ANSWERS_LAND.that(
        ended == null || height == ended.end() || dispute.shown() == LeaseVersion.CLOSED_RANK,
        "a window did not last to its end: %s",
        dispute);
  }

  private void count(Status status) {
    if (status instanceof Status.Balance b) {
      cents.put(
          List.of(b.account()),
          b.free() + b.bonded() + b.feesPaid() + b.bondsLost() - b.banked().net());
    } else if (status instanceof Status.Channel channel) {
      cents.put(channel.id(), channel.holds());
    } else if (status instanceof Status.Lease lease) {
      boolean full = lease.pot() != null && lease.potPaid() == null;
      cents.put(lease.address(), full ? world.archive.terms(lease.address()).total() : 0);
    }
  }

  private long total() {
    return cents.values().stream().mapToLong(Long::longValue).sum();
  }
}
