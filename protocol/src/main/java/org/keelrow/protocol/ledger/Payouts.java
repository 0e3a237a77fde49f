package org.keelrow.protocol.ledger;

import java.util.List;
import java.util.stream.IntStream;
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
    LeaseTerms terms = lease.terms();
    int hop =
        IntStream.range(0, terms.channels().size())
            .filter(j -> Leases.carries(channel.status(), terms, j))
            .findFirst()
            .orElseThrow(() -> Refusal.INVALID.because("the lease does not cross the channel"));
    Refusal.ALREADY_DONE.unless(!lease.status().hasPaid(hop), "the proxy has been paid");
    Verdict verdict = lease.status().verdict();
    if (verdict == null) {
      throw Refusal.NOT_READY.because("the lease has no verdict");
    }
    channel.requireProxy(item.proxy());
    return Plan.of(
        () -> {
          Amounts byPath = proxy.pays(terms, hop, verdict);
          Side left = channel.status().sideOf(terms.parties().get(hop));
          channels.pay(item.channel(), Amounts.seenBy(left, byPath.first(), byPath.second()));
          leases.markProxyPaid(lease, hop);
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
    boolean backs =
        contract.status().shown().lease().equals(address)
            && contract.terms().first() == terms.parties().getFirst()
            && contract.terms().second() == terms.parties().getLast();
    long gain = backs ? gain(contract, height) : 0;
    return Plan.of(() -> payPot(lease, terms.splitByGain(gain)));
  }

  private long gain(Contracts.Held contract, long height) {
    ContractVersion version = contract.status().shown();
    if (version.settled()) {
      return version.gain();
    }
    try {
      ContractRules kind = rules.inForce(contract.terms().rules(), accounts.directory().edition());
      Blob params = contract.terms().params();
      Fixings fixings = accounts.directory().fixings();
      if (height >= kind.maturity(params, fixings, height)) {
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
