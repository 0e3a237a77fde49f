package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.StandardRules;

/**
 * Works out from the signed documents and the ledger what each honest party is owed, and compares
 * that with its account after the cash-out. With no cheats the two must agree to the cent.
 */
final class Audit {
  private final World world;
  private final Clients clients;
  private final Archive archive;
  private final Ledger ledger;

  Audit(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    archive = world.archive;
    ledger = world.chain.ledger;
  }

  void run(Treasuries treasuries) {
    for (Host host : world.honest()) {
      checkMoney(host.account, treasuries.cents(host.account));
      archive.contracts.values().forEach(terms -> checkContract(host.account, terms));
    }
    for (Host host : world.honest()) {
      long lost = world.chain.balance(host.account).bondsLost();
      Check.NO_BOND_LOST.that(lost == 0, "%s lost %d in bonds", host, lost);
      checkSignedOnce(host.account);
      Bookkeeping.checkStatement(world, host);
      new ReplyAudit(world, clients, host.account).run(treasuries.heights(host.account));
    }
    archive.contracts.values().forEach(terms -> Bookkeeping.checkPayments(world, clients, terms));
    archive.contracts.values().forEach(terms -> StepEventAudit.check(world, clients, terms));
    world.honest().forEach(host -> host.keepers.early.check());
  }

  private void checkMoney(int account, long swept) {
    long owed = 0;
    for (LeaseTerms terms : archive.leases.values()) {
      int position = terms.parties().indexOf(account);
      if (position >= 0) {
        Verdict verdict = outcome(account, terms);
        owed += principalGain(account, terms, verdict);
        owed +=
            (position > 0 ? verdict.interestOn(position - 1) : 0) - verdict.interestOn(position);
        new InterestAudit(world, clients, account, terms).check(verdict);
      }
    }
    long start = world.genesis.accounts().get(account).balance();
    for (Genesis.Channel channel : world.genesis.channels()) {
      start += channel.first() == account ? channel.deposits().first() : 0;
      start += channel.second() == account ? channel.deposits().second() : 0;
    }
    Status.Balance end = world.chain.balance(account);
    long given = new ReplyAudit(world, clients, account).transferred() + swept;
    long gained =
        end.free() + end.feesPaid() + end.bondsLost() + given - end.banked().net() - start;
    (world.plan.isHub(account) ? Check.HUB_REPAID : Check.END_PAID)
        .that(
            world.plan.cheats().isEmpty() ? gained == owed : gained >= owed,
            "%s gained %d and was owed %d",
            world.host(account),
            gained,
            owed);
  }

  /**
   * A CLOSED version that the party held before any dispute comes first: once the proxies are gone
   * it is forgotten, and a cheat can then get a verdict that pays nothing.
   */
  private Verdict outcome(int account, LeaseTerms terms) {
    Hash address = terms.address();
    if (world.defences.of(account, address).get(LeaseVersion.CLOSED_RANK)
            instanceof Answer.OnLease held
        && held.version().version() instanceof LeaseVersion.Closed closed) {
      return closed.verdict();
    }
    Verdict early = byFastHandOff(account, terms);
    if (early != null) {
      return early;
    }
    Status.Lease status = ledger.lease(address);
    if (status != null && status.verdict() != null) {
      return Objects.requireNonNullElse(byTheWaivedTerm(account, terms, status), status.verdict());
    }
    for (LeaseVersion version : archive.versionsOfLease(address)) {
      if (version instanceof LeaseVersion.Closed closed
          && terms.parties().stream()
              .allMatch(party -> archive.hasSigned(party, address, closed))) {
        return closed.verdict();
      }
    }
    return new Verdict.Voided();
  }

  /**
   * Hubs that all cheat can extend an earlier, cheaper term to outrank the one that everyone signed
   * since. The first end still owes the interest that it signed for, and may have paid it already.
   */
  private @Nullable Verdict byTheWaivedTerm(int account, LeaseTerms terms, Status.Lease status) {
    var held = world.defences.of(account, terms.address()).lastEntry();
    if (account != terms.parties().getFirst()
        || terms.parties().subList(1, terms.hubs() + 1).stream().anyMatch(world.plan::isHonest)
        || !(status.verdict() instanceof Verdict.HandedOff verdict)
        || !(status.shown() instanceof LeaseVersion.Active stood)
        || held == null
        || !(((Answer.OnLease) held.getValue()).version().version()
            instanceof LeaseVersion.Active term)
        || term.number() <= stood.number()
        || !(status.pot() instanceof Status.Pot pot)
        || pot.height() > term.deadline()) {
      return null;
    }
    Verdict signedFor =
        term.handedOff(pot.hop(), status.earnsUntil(pot.height()), terms.total(), Plan.BLOCK_MS);
    return signedFor.interestOn(0) > verdict.interestOn(0) ? signedFor : null;
  }

  /**
   * What a hub is owed as soon as a fast hand-off is in a block. It may then forget the lease, and
   * the pot may never be judged, or be judged in a way that pays nothing.
   */
  private @Nullable Verdict byFastHandOff(int account, LeaseTerms terms) {
    Hash address = terms.address();
    Status.Lease fast = world.chain.fastPots.get(address);
    var held = world.defences.of(account, address).lastEntry();
    if (!world.plan.isHub(account)
        || fast == null
        || held == null
        || !(((Answer.OnLease) held.getValue()).version().version()
            instanceof LeaseVersion.Active term)) {
      return null;
    }
    Status.Pot pot = requireNonNull(fast.pot());
    Function<LeaseVersion.Active, Verdict> by =
        each ->
            each.handedOff(pot.hop(), fast.earnsUntil(pot.height()), terms.total(), Plan.BLOCK_MS);
    Verdict verdict = by.apply(term);
    boolean certain =
        archive.versionsOfLease(address).stream()
            .filter(v -> v.rank() > term.rank() && archive.hasSigned(account, address, v))
            .allMatch(v -> v instanceof LeaseVersion.Active torn && by.apply(torn).equals(verdict));
    return certain && pot.height() <= term.deadline() ? verdict : null;
  }

  long gainFrom(int end, LeaseTerms lease) {
    return principalGain(end, lease, outcome(end, lease));
  }

  /** What an end got from a lease over its stake. A hub gets back exactly what it lent. */
  private long principalGain(int account, LeaseTerms terms, Verdict verdict) {
    int position = terms.parties().indexOf(account);
    if (position != 0 && position != terms.hubs() + 1) {
      return 0;
    }
    Side side = position == 0 ? Side.FIRST : Side.SECOND;
    Amounts paid =
        switch (verdict) {
          case Verdict.Voided _ -> terms.stakes();
          case Verdict.Closed closed -> terms.split(closed.leftShare());
          case Verdict.HandedOff _ -> {
            Status.Lease status = requireNonNull(ledger.lease(terms.address()));
            Check.END_PAID.that(status.potPaid() != null, "a pot was never paid: %s", status);
            yield requireNonNull(status.potPaid());
          }
        };
    return paid.of(side) - terms.stakes().of(side);
  }

  /** Promise 3: all of a contract's leases together pay by a version that may stand. */
  private void checkContract(int account, ContractTerms terms) {
    if (account != terms.first() && account != terms.second()) {
      return;
    }
    Hash contract = terms.address();
    long gained = 0;
    for (LeaseTerms lease : archive.leases.values()) {
      if (lease.contract().equals(contract) && lease.parties().contains(account)) {
        gained += gainFrom(account, lease);
      }
    }
    Side side = account == terms.first() ? Side.FIRST : Side.SECOND;
    List<Long> fair =
        fairGains(account, terms).stream().map(gain -> side.pick(gain, -gain)).toList();
    long paid = gained;
    Check.END_PAID.that(
        fair.stream().anyMatch(gain -> world.plan.cheats().isEmpty() ? paid == gain : paid >= gain),
        "%s gained %d from contract %s, and was owed one of %s",
        world.host(account),
        gained,
        contract,
        fair);
  }

  /** The first end's gain under each ending that this end has agreed to. */
  private List<Long> fairGains(int account, ContractTerms terms) {
    Hash contract = terms.address();
    long floor =
        Math.max(clients.confirmed(account, contract), world.defences.highest(account, contract));
    Status.Contract frozen = world.chain.claimOn(contract);
    List<Long> gains = new ArrayList<>(floor == 0 ? List.of(0L) : List.of());
    for (ContractVersion version : archive.versionsOfContract(contract)) {
      LeaseTerms lease = archive.leases.get(version.lease());
      if (version.lease().isZero() && version.number() >= floor) {
        gains.add(0L);
      }
      boolean stands = version.settled() || (frozen != null && frozen.shown().equals(version));
      if (lease != null
          && stands
          && version.number() >= floor
          && archive.hasSigned(account, version)
          && !world.host(account).keepers.early.isForgotten(version)) {
        long gain =
            version.settled()
                ? version.gain()
                : StandardRules.BOOK
                    .named(terms.rules())
                    .outcome(terms.params(), version.state(), world.chain.fixings);
        gains.add(
            paidBy(terms, version)
                + Math.clamp(gain, -lease.stakes().first(), lease.stakes().second()));
      }
    }
    for (Release release : archive.releases) {
      if (frozen != null
          && release.lease().equals(frozen.shown().lease())
          && release.expiry() >= world.defences.potPaidAt.getOrDefault(release.lease(), 0L)
          && archive.hasSigned(account, release)) {
        gains.add(
            paidBy(terms, frozen.shown())
                + release.leftShare()
                - archive.terms(release.lease()).stakes().first());
      }
    }
    return gains;
  }

  private static long paidBy(ContractTerms terms, ContractVersion version) {
    return PortfolioDesks.isOne(terms) ? PortfolioState.of(version.state()).paid() : 0;
  }

  private void checkSignedOnce(int account) {
    for (int channel = 0; channel < world.chain.channels().size(); channel++) {
      once(
          account,
          archive.versionsOfChannel(channel),
          ChannelVersion::number,
          v -> archive.hasSigned(account, v));
    }
    for (Hash contract : archive.contracts.keySet()) {
      once(
          account,
          archive.versionsOfContract(contract),
          ContractVersion::number,
          v -> archive.hasSigned(account, v));
    }
    for (Hash lease : archive.leases.keySet()) {
      once(
          account,
          archive.versionsOfLease(lease),
          LeaseVersion::rank,
          v -> !archive.signsByMandate(account, lease, v) && archive.hasSigned(account, lease, v));
      checkOnePricePerMandate(account, lease);
      checkDeadlinesGrow(account, lease);
    }
  }

  private void checkOnePricePerMandate(int account, Hash lease) {
    Set<LeaseVersion.Active> prices = new LinkedHashSet<>();
    for (LeaseVersion version : archive.versionsOfLease(lease)) {
      if (version instanceof LeaseVersion.Active term
          && archive.terms(lease).parties().getFirst() == account
          && archive.hasSigned(account, lease, term)) {
        prices.add(term.endingAt(term.from()));
      }
    }
    once(account, prices, LeaseVersion.Active::number, _ -> true);
  }

  private void checkDeadlinesGrow(int account, Hash lease) {
    List<Long> deadlines =
        archive.versionsOfLease(lease).stream()
            .filter(v -> v instanceof LeaseVersion.Active && archive.hasSigned(account, lease, v))
            .sorted(Comparator.comparingLong(LeaseVersion::rank))
            .map(term -> ((LeaseVersion.Active) term).deadline())
            .toList();
    Check.DEADLINES_GROW.that(
        deadlines.equals(deadlines.stream().sorted().toList()),
        "%s signed the deadlines %s for lease %s",
        world.host(account),
        deadlines,
        lease);
  }

  private <V> void once(
      int account, Set<V> versions, ToLongFunction<V> number, Predicate<V> signed) {
    Map<Long, V> byNumber = new HashMap<>();
    for (V version : versions) {
      V other = signed.test(version) ? byNumber.put(number.applyAsLong(version), version) : null;
      Check.SIGNS_ONCE.that(
          other == null,
          "%s signed %s and %s",
          world.host(account),
          version,
          String.valueOf(other));
    }
  }
}
