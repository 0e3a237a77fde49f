package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** Recomputes one lease's interest from the terms that an honest party signed, to the cent. */
final class InterestAudit {
  private static final BigInteger YEAR_MS = BigInteger.valueOf(365L * 24 * 3600 * 1000);

  private final World world;
  private final Clients clients;
  private final int account;
  private final LeaseTerms terms;
  private final Hash lease;

  InterestAudit(World world, Clients clients, int account, LeaseTerms terms) {
    this.world = world;
    this.clients = clients;
    this.account = account;
    this.terms = terms;
    lease = terms.address();
  }

  void check(Verdict verdict) {
    int position = terms.parties().indexOf(account);
    if (position > terms.hubs() || heldRank() == 0) {
      return;
    }
    if (position > 0) {
      checkHub(position - 1, verdict);
    } else if (!(verdict instanceof Verdict.Voided)) {
      checkFirstEnd(verdict);
    }
  }

  /**
   * A hub earns at least what its terms say, up to the lease's end. Cheats can sign anything at any
   * time, so a term that the honest parties signed may have run, and counts if that pays more.
   */
  private void checkHub(int hub, Verdict verdict) {
    Check.HUB_REPAID.that(
        !(verdict instanceof Verdict.Voided), "armed lease %s paid no interest", lease);
    long top = lastRank(verdict);
    List<LeaseVersion.Active> ran = ran(top);
    List<LeaseVersion.Active> mayHaveRun =
        world.archive.versionsOfLease(lease).stream()
            .filter(version -> version instanceof LeaseVersion.Active && version.rank() <= top)
            .filter(this::isSignedByTheHonest)
            .map(LeaseVersion.Active.class::cast)
            .filter(term -> !ran.contains(term))
            .toList();
    // A close must not take back what a term that the hub went on to sign had accrued.
    long end =
        verdict instanceof Verdict.Closed
            ? Math.max(endHeight(verdict), ran.getLast().from())
            : endHeight(verdict);
    long least = mostEarned(ran, mayHaveRun, hub, end);
    long paid = verdict.interest().get(hub);
    Check.HUB_REPAID.that(
        paid >= least,
        "%s earned %d on lease %s and was paid %d",
        world.host(account),
        least,
        lease,
        paid);
    for (int i = 1; i < ran.size(); i++) {
      checkNotBackdated(ran.get(i - 1), ran.get(i), hub);
    }
  }

  /** A hub's view of the ledger may be a third of a window behind when it is told to reprice. */
  private void checkNotBackdated(LeaseVersion.Active before, LeaseVersion.Active term, int hub) {
    long rate = rateOf(term, hub);
    long lag = world.window() / 3L + 1;
    Check.HUB_REPAID.that(
        rate >= rateOf(before, hub)
            || term.from() >= before.deadline()
            || prices(account, term.from() + lag).anyMatch(price -> price <= rate),
        "%s lent at %d from %d, before it had that price, on lease %s",
        world.host(account),
        rate,
        term.from(),
        lease);
  }

  /** The first end pays for no block at more than a price that the hub asked. */
  private void checkFirstEnd(Verdict verdict) {
    List<LeaseVersion.Active> ran = ran(lastRank(verdict));
    long end = Math.max(endHeight(verdict), ran.getLast().from());
    for (int hub = 0; hub < terms.hubs(); hub++) {
      long dearest = prices(terms.parties().get(hub + 1), Long.MAX_VALUE).max().orElseThrow();
      long most = fine(dearest, end - ran.getFirst().from()) / 1_000_000;
      Check.END_PAID.that(
          verdict.interest().get(hub) <= most,
          "%s paid %s on lease %s, and owed hub %d at most %d",
          world.host(account),
          verdict.interest(),
          lease,
          hub,
          most);
    }
  }

  /** The highest term that this party saved while there was no dispute. */
  private long heldRank() {
    Long rank = world.defences.of(account, lease).lowerKey(LeaseVersion.CLOSED_RANK);
    return rank == null ? 0 : rank;
  }

  /** A hand-off pays by the version that stood, which is never below the one held. */
  private long lastRank(Verdict verdict) {
    return verdict instanceof Verdict.HandedOff
        ? Math.max(heldRank(), status().shownRank())
        : LeaseVersion.CLOSED_RANK;
  }

  /** The terms that this party knew to be complete, or that the ledger showed. */
  private List<LeaseVersion.Active> ran(long top) {
    NavigableMap<Long, LeaseVersion.Active> ran = new TreeMap<>(world.defences.termsShown(lease));
    ran.putAll(world.defences.termsSaved(account, lease));
    return List.copyOf(ran.headMap(top, true).values());
  }

  private boolean isSignedByTheHonest(LeaseVersion version) {
    return terms.parties().stream()
        .filter(world.plan::isHonest)
        .allMatch(party -> world.archive.hasSigned(party, lease, version));
  }

  /** Every price that a hub had, or had been told to publish, by a height. */
  private LongStream prices(int hub, long height) {
    List<Profile> profiles = new ArrayList<>(List.of(world.genesis.accounts().get(hub).profile()));
    for (Clients.Request request : clients.requests) {
      if (request.account == hub
          && request.sentIn <= height
          && request.command instanceof Command.Publish publish) {
        profiles.add(publish.profile());
      }
    }
    return profiles.stream().mapToLong(profile -> requireNonNull(profile.offer()).ratePpm());
  }

  /** {@link InterestLimits} checks the height at which the ledger stops the interest. */
  private long endHeight(Verdict verdict) {
    long end = closeOrPotHeight(verdict);
    return world.chain.ledger.lease(lease) instanceof Status.Lease status
        ? status.earnsUntil(end)
        : end;
  }

  private long closeOrPotHeight(Verdict verdict) {
    return world.archive.versionsOfLease(lease).stream()
        .filter(LeaseVersion.Closed.class::isInstance)
        .map(LeaseVersion.Closed.class::cast)
        .filter(closed -> closed.verdict().equals(verdict))
        .filter(closed -> world.archive.hasSigned(account, lease, closed))
        .map(LeaseVersion.Closed::asOf)
        .findFirst()
        .orElseGet(this::potHeight);
  }

  /** A fast hand-off that the hub's term covers stays the end, even if its pot later goes back. */
  private long potHeight() {
    Status.Lease fast = world.chain.fastPots.get(lease);
    long first = fast == null ? Long.MAX_VALUE : requireNonNull(fast.pot()).height();
    boolean covered = ran(heldRank()).stream().anyMatch(term -> first <= term.deadline());
    return covered || (fast != null && status().pot() == null)
        ? first
        : requireNonNull(status().pot()).height();
  }

  private Status.Lease status() {
    return requireNonNull(world.chain.ledger.lease(lease));
  }

  /** The most cents over every choice of the terms that may have run. */
  private long mostEarned(
      List<LeaseVersion.Active> ran, List<LeaseVersion.Active> mayHaveRun, int hub, long end) {
    if (mayHaveRun.isEmpty()) {
      return earned(ran, hub, end);
    }
    List<LeaseVersion.Active> rest = mayHaveRun.subList(1, mayHaveRun.size());
    List<LeaseVersion.Active> with = new ArrayList<>(ran);
    with.add(mayHaveRun.getFirst());
    with.sort(Comparator.comparingLong(LeaseVersion::rank));
    return Math.max(mostEarned(ran, rest, hub, end), mostEarned(with, rest, hub, end));
  }

  /**
   * Each term runs to its deadline, the next term's start or the end, whichever is first. An
   * extension can outrank a later number, and still starts before it.
   */
  private long earned(List<LeaseVersion.Active> byRank, int hub, long end) {
    List<LeaseVersion.Active> all =
        byRank.stream()
            .sorted(Comparator.comparingLong(term -> term.mandated() ? term.from() : 0))
            .toList();
    long millionths = 0;
    for (int i = 0; i < all.size(); i++) {
      LeaseVersion.Active term = all.get(i);
      long until =
          Math.min(
              Math.min(end, term.deadline()), i + 1 < all.size() ? all.get(i + 1).from() : end);
      millionths += fine(rateOf(term, hub), until - term.from());
    }
    return millionths / 1_000_000;
  }

  private long fine(long ratePpm, long blocks) {
    return BigInteger.valueOf(terms.total() * ratePpm)
        .multiply(BigInteger.valueOf(Math.max(0, blocks) * Plan.BLOCK_MS))
        .divide(YEAR_MS)
        .longValueExact();
  }

  private static long rateOf(LeaseVersion.Active term, int hub) {
    return term.loans().get(hub).ratePpm();
  }
}
