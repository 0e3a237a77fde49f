package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** Recomputes one lease's interest from the terms that an honest party held, to the cent. */
final class InterestAudit {
  private static final BigInteger YEAR_MS = BigInteger.valueOf(365L * 24 * 3600 * 1000);

  private final World world;
  private final int account;
  private final LeaseTerms terms;
  private final Hash lease;

  InterestAudit(World world, int account, LeaseTerms terms) {
    this.world = world;
    this.account = account;
    this.terms = terms;
    lease = terms.address();
  }

  /** A hub earns at least what its terms say, up to the lease's end. */
  void check(Verdict verdict) {
    int hub = terms.parties().indexOf(account) - 1;
    List<LeaseVersion.Active> held = held();
    if (hub < 0 || hub == terms.hubs() || held.isEmpty()) {
      return;
    }
    Check.HUB_REPAID.that(
        !(verdict instanceof Verdict.Voided), "armed lease %s paid no interest", lease);
    long end = endHeight(verdict);
    long least = earned(held, hub, end);
    // A later term that the hub signed may stand although the hub never got it back.
    for (LeaseVersion version : world.archive.versionsOfLease(lease)) {
      if (version instanceof LeaseVersion.Active later
          && later.number() > held.getLast().number()
          && world.archive.hasSigned(account, lease, later)) {
        least =
            Math.min(
                least, earned(Stream.concat(held.stream(), Stream.of(later)).toList(), hub, end));
      }
    }
    long paid = verdict.interest().get(hub);
    Check.HUB_REPAID.that(
        paid >= least,
        "%s earned %d on lease %s and was paid %d",
        world.host(account),
        least,
        lease,
        paid);
  }

  private List<LeaseVersion.Active> held() {
    NavigableMap<Long, LeaseVersion.Active> held = new TreeMap<>();
    for (Answer answer : world.defences.of(account, lease).values()) {
      if (answer instanceof Answer.OnLease shown
          && shown.version().version() instanceof LeaseVersion.Active term) {
        held.put(term.rank(), term);
      }
    }
    // A term that came back only through the ledger ran too, if the hub went on to renew it.
    if (!held.isEmpty()) {
      held.putAll(world.defences.termsShown(lease).headMap(held.lastKey()));
    }
    return List.copyOf(held.values());
  }

  private long endHeight(Verdict verdict) {
    for (LeaseVersion version : world.archive.versionsOfLease(lease)) {
      if (version instanceof LeaseVersion.Closed closed
          && closed.verdict().equals(verdict)
          && world.archive.hasSigned(account, lease, closed)) {
        return closed.asOf();
      }
    }
    return requireNonNull(requireNonNull(world.chain.ledger.lease(lease)).pot()).height();
  }

  /** Each term runs to its deadline, the next term's start or the end, whichever is first. */
  private long earned(List<LeaseVersion.Active> all, int hub, long end) {
    long millionths = 0;
    for (int i = 0; i < all.size(); i++) {
      LeaseVersion.Active term = all.get(i);
      long until =
          Math.min(
              Math.min(end, term.deadline()), i + 1 < all.size() ? all.get(i + 1).from() : end);
      millionths +=
          BigInteger.valueOf(terms.total() * term.loans().get(hub).ratePpm())
              .multiply(BigInteger.valueOf(Math.max(0, until - term.from()) * Plan.BLOCK_MS))
              .divide(YEAR_MS)
              .longValueExact();
    }
    return millionths / 1_000_000;
  }
}
