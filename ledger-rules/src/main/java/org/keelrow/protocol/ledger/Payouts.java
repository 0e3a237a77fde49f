package org.keelrow.protocol.ledger;

import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.rules.RuleBook;

/** What is paid once a lease has its verdict: proxies in closed channels, and pots. */
final class Payouts {
  private final RuleBook rules;
  private final Accounts accounts;
  private final Channels channels;
  private final Leases leases;
  private final Contracts contracts;

  Payouts(
      RuleBook rules, Accounts accounts, Channels channels, Leases leases, Contracts contracts) {
    this.rules = rules;
    this.accounts = accounts;
    this.channels = channels;
    this.leases = leases;
    this.contracts = contracts;
  }

  Plan payProxy(int sender, Item.PayProxy item) {
    Channels.Held channel = channels.own(sender, item.channel());
    Proxy proxy = item.proxy().proxy();
    Refusal.INVALID.unless(
        !proxy.isStub() || accounts.directory().edition().hasTail(),
        "the ledger's edition has no stubs");
    Leases.Held lease = leases.get(proxy.lease());
    int hop = hopOf(lease.terms(), channel);
    Refusal.ALREADY_DONE.unless(!lease.status().hasPaid(hop), "the proxy has been paid");
    Amounts shares = shares(proxy, lease, hop, channel);
    channel.requireProxy(item.proxy());
    return Plan.of(
        () -> {
          channels.pay(item.channel(), shares);
          leases.markProxyPaid(lease, hop);
        });
  }

  /** The proxy stays in its channel, so it counts once under each version that is shown. */
  Plan proveProxy(int sender, Item.ProveProxy item) {
    Channels.Held channel = channels.own(sender, item.channel());
    Refusal.DISPUTED.unless(channel.status().isUsable(), "the channel has been claimed");
    channel.requireShown(item.proxy());
    Proxy proven = item.proxy().proxy();
    Leases.Held lease = leases.get(proven.lease());
    int hop = hopOf(lease.terms(), channel);
    long version = channel.status().shown();
    Refusal.ALREADY_DONE.unless(lease.provedIn(hop) < version, "the proxy has been proved");
    Amounts shares = shares(proven, lease, hop, channel);
    return Plan.of(
        () -> {
          channels.prove(item.channel(), shares);
          leases.markProved(lease, hop, version);
        });
  }

  Plan release(int sender, Release release, long height) {
    Leases.Held lease = payable(sender, release.lease());
    Refusal.EXPIRED.unless(height <= release.expiry(), "the release has expired");
    return Plan.of(() -> payPot(lease, lease.terms().split(release.leftShare())));
  }

  Plan collect(int sender, Hash address, long height) {
    Leases.Held lease = payable(sender, address);
    LeaseTerms terms = lease.terms();
    Contracts.Held contract = contracts.find(terms.contract());
    if (contract == null || !contract.status().isFrozen()) {
      throw Refusal.NOT_READY.because("the contract is not frozen");
    }
    boolean isItsOwn =
        contract.terms().first() == terms.parties().getFirst()
            && contract.terms().second() == terms.parties().getLast();
    long gain = isItsOwn ? gain(contract, address, height) : 0;
    return Plan.of(() -> payPot(lease, terms.splitByGain(gain)));
  }

  private static int hopOf(LeaseTerms terms, Channels.Held channel) {
    return IntStream.range(0, terms.channels().size())
        .filter(j -> Leases.carries(channel.status(), terms, j))
        .findFirst()
        .orElseThrow(() -> Refusal.INVALID.because("the lease does not cross the channel"));
  }

  /** What a proxy pays each side of its channel. */
  private static Amounts shares(Proxy proxy, Leases.Held lease, int hop, Channels.Held channel) {
    Verdict verdict = lease.status().verdict();
    if (verdict == null) {
      throw Refusal.NOT_READY.because("the lease has no verdict");
    }
    Amounts byPath = proxy.pays(lease.terms(), hop, verdict);
    Side left = channel.status().sideOf(lease.terms().parties().get(hop));
    return Amounts.seenBy(left, byPath.first(), byPath.second());
  }

  private long gain(Contracts.Held contract, Hash lease, long height) {
    ContractVersion version = contract.status().shown();
    boolean backs = version.lease().equals(lease);
    Edition edition = accounts.directory().edition();
    if (!backs && (edition.number() < Edition.WITH_PAYING_MOVES || version.lease().isZero())) {
      return 0;
    } else if (backs && version.settled()) {
      return version.gain();
    }
    try {
      ContractRules kind = rules.inForce(contract.terms().rules(), edition);
      if (!backs) {
        return LeasePayment.gainFrom(lease, kind.payment(version.state()));
      }
      Blob params = contract.terms().params();
      Fixings fixings = accounts.directory().fixings();
      if (height >= kind.maturity(params, version.state(), fixings, height)) {
        long outcome = kind.outcome(params, version.state(), fixings);
        return Math.clamp(outcome, -LeaseTerms.MAX_TOTAL, LeaseTerms.MAX_TOTAL);
      }
    } catch (Refused | Malformed | ArithmeticException meaningless) {
      // Both ends signed something that has no outcome. A refund strands no money.
      return 0;
    }
    throw Refusal.NOT_READY.because("the contract has not matured");
  }

  private Leases.Held payable(int sender, Hash address) {
    Leases.Held lease = leases.get(address);
    List<Integer> parties = lease.terms().parties();
    Refusal.INVALID.unless(
        parties.getFirst() == sender || parties.getLast() == sender,
        "the sender is not an end of the lease");
    Refusal.ALREADY_DONE.unless(lease.status().potPaid() == null, "the pot has been paid");
    Verdict verdict = lease.status().verdict();
    Refusal.NOT_READY.unless(verdict != null, "the lease has no verdict");
    Refusal.WRONG_STATE.unless(verdict instanceof Verdict.HandedOff, "the lease has no pot");
    return lease;
  }

  private void payPot(Leases.Held lease, Amounts split) {
    accounts.credit(lease.terms().parties().getFirst(), split.first());
    accounts.credit(lease.terms().parties().getLast(), split.second());
    leases.markPotPaid(lease, split);
  }
}
