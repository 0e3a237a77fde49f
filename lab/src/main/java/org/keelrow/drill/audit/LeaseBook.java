package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** Every lease, what it has earned and how it has ended. Any thread may use it. */
final class LeaseBook {
  private final Genesis genesis;
  private final LedgerRecord ledger;
  private final Exports exports;
  private final Map<Hash, LeasePapers> leases = new ConcurrentHashMap<>();
  private final Map<Integer, Queue<Hash>> armedByParty = new ConcurrentHashMap<>();

  LeaseBook(Genesis genesis, LedgerRecord ledger, Exports exports) {
    this.genesis = genesis;
    this.ledger = ledger;
    this.exports = exports;
  }

  /** Reads the leases of which this trader is the first end. */
  void read(int trader) {
    exports.leases(
        trader,
        LeaseQuery.getDefaultInstance(),
        lease -> {
          if (lease.getPosition() == 0) {
            add(LeasePapers.of(lease));
          }
          return true;
        });
  }

  void add(LeasePapers lease) {
    leases.put(lease.address(), lease);
    if (lease.term() != null) {
      lease
          .terms()
          .parties()
          .forEach(
              party ->
                  armedByParty
                      .computeIfAbsent(party, _ -> new ConcurrentLinkedQueue<>())
                      .add(lease.address()));
    }
  }

  void addIfMissing(LeasePapers lease) {
    if (!leases.containsKey(lease.address())) {
      add(lease);
    }
  }

  Collection<LeasePapers> all() {
    return leases.values();
  }

  /** The leases through a party that were armed when the book was read. */
  List<LeasePapers> armedThrough(int party) {
    return armedByParty.getOrDefault(party, new ArrayDeque<>()).stream()
        .map(address -> requireNonNull(leases.get(address)))
        .toList();
  }

  /** A lease that is newer than the book is traced through a party on its path. */
  Optional<LeasePapers> find(Hash address, int party) {
    return Optional.ofNullable(leases.get(address))
        .or(
            () ->
                exports
                    .lease(party, address)
                    .flatMap(seen -> fetch(address, seen.getPath(0).getId())));
  }

  /** Whether one of a hop's parties says that it has a proxy there. */
  boolean hasProxy(LeasePapers lease, int hop, boolean left) {
    return exports
        .lease(lease.terms().parties().get(left ? hop : hop + 1), lease.address())
        .filter(held -> left ? held.hasRight() : held.hasLeft())
        .isPresent();
  }

  /** The network does not stand still for the audit, so a lease may have moved on. */
  LeasePapers readAgain(LeasePapers lease) {
    return fetch(lease.address(), lease.firstEnd()).orElse(lease);
  }

  /** Null while it goes on. A pot that is still unjudged counts as it must be judged. */
  @Nullable Ending ending(LeasePapers lease) {
    Status.Lease status = ledger.lease(lease.address());
    Verdict verdict = status == null ? null : status.verdict();
    LeaseVersion shown = status == null ? null : status.shown();
    Status.Pot pot = status == null ? null : status.pot();
    LeaseVersion.Active term = lease.term();
    if (term == null || verdict instanceof Verdict.Voided) {
      return lease.givenUp() || verdict instanceof Verdict.Voided
          ? Ending.refund(lease.terms())
          : null;
    }
    LeaseVersion.Closed closed =
        shown instanceof LeaseVersion.Closed onLedger ? onLedger : lease.closed();
    if (closed != null && !(verdict instanceof Verdict.HandedOff)) {
      return new Ending(
          closed.leftShare(), Ending.NO_POT, earnedAt(lease, term, closed), closed.asOf());
    }
    if (pot == null) {
      return null;
    }
    // Until its verdict, a pot must be judged by the best version that anybody holds.
    LeaseVersion.Active stands =
        shown instanceof LeaseVersion.Active active
                && (verdict != null || active.rank() > term.rank())
            ? active
            : term;
    if (status != null && status.unjudged() != null && stands.deadline() < pot.height()) {
      return null;
    }
    long end = ledger.earnsUntil(lease.address(), pot.height());
    return new Ending(0, pot.hop(), earned(lease, stands, end), end);
  }

  /** A close after a torn renewal also pays for the blocks since the held term's deadline. */
  private List<Long> earnedAt(
      LeasePapers lease, LeaseVersion.Active term, LeaseVersion.Closed closed) {
    long deadline = Math.max(term.deadline(), closed.asOf());
    List<Long> renewed = earned(lease, term.endingAt(deadline), closed.asOf());
    return renewed.equals(closed.interest()) ? renewed : earned(lease, term, closed.asOf());
  }

  /** Each hub's cents by a height, or by the term's deadline if that is sooner. */
  List<Long> earned(LeasePapers lease, LeaseVersion.Active term, long height) {
    long blocks = Math.max(0, Math.min(height, term.deadline()) - term.from());
    List<Long> cents = new ArrayList<>();
    for (int hub = 0; hub < term.loans().size(); hub++) {
      // Earlier terms are each rounded to a millionth of a cent. LeaseCheck holds this sum to that.
      cents.add(
          (term.loans().get(hub).accrued() + microCents(lease, hub, blocks)) / Arithmetic.MILLION);
    }
    return cents;
  }

  /** What the hubs to the right of a hop earn if the lease is renewed up to a height. */
  long mostOnHop(LeasePapers lease, int hop, long height) {
    long cents = 0;
    for (int hub = hop; hub < lease.terms().hubs(); hub++) {
      cents += microCents(lease, hub, height - start(lease)) / Arithmetic.MILLION;
    }
    return cents;
  }

  long microCents(LeasePapers lease, int hub, long blocks) {
    return Arithmetic.microCents(
        lease.total(), rate(lease, hub), blocks * genesis.params().blockMs());
  }

  /** The rate that the hub has published. No hub reprices in a drill. */
  long rate(LeasePapers lease, int hub) {
    return requireNonNull(
            genesis.accounts().get(lease.terms().parties().get(hub + 1)).profile().offer())
        .ratePpm();
  }

  /** The height from which it earns, which is a window before arm-by. */
  long start(LeasePapers lease) {
    return lease.terms().armBy() - genesis.params().window();
  }

  private Optional<LeasePapers> fetch(Hash address, int firstEnd) {
    Optional<LeasePapers> found = exports.lease(firstEnd, address).map(LeasePapers::of);
    found.ifPresent(lease -> leases.put(address, lease));
    return found;
  }
}
