package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.ContractMessage;

/**
 * What each honest party saved while the ledger showed no dispute about it. No lower version may
 * stand afterwards, however long that party is away.
 */
final class Defences {
  private record Holding(int account, Object subject) {}

  /** The height at which each pot paid. */
  final Map<Hash, Long> potPaidAt = new HashMap<>();

  private final World world;
  private final Map<Holding, NavigableMap<Long, Answer>> held = new HashMap<>();
  private final Map<Hash, NavigableMap<Long, LeaseVersion.Active>> shown = new HashMap<>();
  private final Map<Holding, NavigableMap<Long, LeaseVersion.Active>> saved = new HashMap<>();

  private final Map<Holding, Long> heldWhenAsked = new HashMap<>();
  private final Map<Holding, Long> paidWhenClaimed = new HashMap<>();

  Defences(World world) {
    this.world = world;
    world.chain.watchers.add(block -> block.statuses().forEach(this::check));
    world.chain.watchers.add(block -> block.statuses().forEach(this::checkFloor));
    world.chain.watchers.add(block -> block.statuses().forEach(this::noteClaim));
    world.chain.watchers.add(block -> block.statuses().forEach(this::noteTerm));
  }

  /** The party has saved it, perhaps where its keepers cannot read it. */
  void onHeld(int account, Answer answer) {
    world.archive.note(answer);
    if (answer instanceof Answer.OnLease lease
        && lease.version().version() instanceof LeaseVersion.Active term) {
      termsSaved(account, lease.lease()).put(term.rank(), term);
    }
  }

  /** The party has saved it for its keepers to read. */
  void onSaved(int account, Answer answer) {
    Subject.Dispute dispute = Subject.dispute(Subject.status(world.chain.ledger, answer));
    if (dispute == null || (dispute.window() == null && !dispute.decided())) {
      of(account, Subject.of(answer)).put(Subject.rank(answer), answer);
    }
  }

  void onAsked(int account, ContractMessage.Request request) {
    heldWhenAsked.put(
        new Holding(account, List.of(request.contract(), request.ask().step().id())),
        highest(account, request.contract()));
  }

  /** The version of a contract that an end had saved when an ask last reached it, or 0. */
  long heldWhenAsked(int account, Hash contract, long ask) {
    return heldWhenAsked.getOrDefault(new Holding(account, List.of(contract, ask)), 0L);
  }

  /** The settled version that had already paid an end when its contract was claimed, or 0. */
  long paidWhenClaimed(int account, Hash contract) {
    return paidWhenClaimed.getOrDefault(new Holding(account, contract), 0L);
  }

  /** By rank. */
  NavigableMap<Long, Answer> of(int account, Object subject) {
    return held.computeIfAbsent(new Holding(account, subject), _ -> new TreeMap<>());
  }

  long highest(int account, Object subject) {
    NavigableMap<Long, Answer> answers = of(account, subject);
    return answers.isEmpty() ? 0 : answers.lastKey();
  }

  /** The terms of a lease that the ledger has shown, by rank. Every party signed them. */
  NavigableMap<Long, LeaseVersion.Active> termsShown(Hash lease) {
    return shown.computeIfAbsent(lease, _ -> new TreeMap<>());
  }

  /** The complete terms of a lease that a party saved, also during a dispute, by rank. */
  NavigableMap<Long, LeaseVersion.Active> termsSaved(int account, Hash lease) {
    return saved.computeIfAbsent(new Holding(account, lease), _ -> new TreeMap<>());
  }

  private void noteTerm(Status status) {
    if (status instanceof Status.Lease lease && lease.shown() instanceof LeaseVersion.Active term) {
      termsShown(lease.address()).put(term.rank(), term);
    }
  }

  private void noteClaim(Status status) {
    if (status instanceof Status.Contract contract
        && contract.thawed()
        && contract.noticed() == null) {
      contract
          .accounts()
          .forEach(end -> paidWhenClaimed.remove(new Holding(end, contract.address())));
    }
    if (status instanceof Status.Contract contract && contract.window() != null) {
      for (int end : contract.accounts()) {
        paidWhenClaimed.computeIfAbsent(
            new Holding(end, contract.address()), _ -> paidVersion(end, contract.address()));
      }
    }
  }

  private long paidVersion(int end, Hash contract) {
    var latest = of(end, contract).lastEntry();
    return latest != null
            && latest.getValue() instanceof Answer.OnContract(var signed)
            && signed.body().settled()
            && hasPaid(end, signed.body())
        ? latest.getKey()
        : 0;
  }

  /** Whether its lease has closed, or its pot has paid, at exactly that version's gain. */
  private boolean hasPaid(int end, ContractVersion settled) {
    LeaseTerms terms = world.archive.leases.get(settled.lease());
    if (terms == null) {
      return false;
    }
    long share = terms.stakes().first() + settled.gain();
    if (of(end, settled.lease()).get(LeaseVersion.CLOSED_RANK) instanceof Answer.OnLease last
        && last.version().version() instanceof LeaseVersion.Closed closed) {
      return closed.leftShare() == share;
    }
    Status.Lease status = world.chain.ledger.lease(settled.lease());
    return status != null && status.potPaid() != null && status.potPaid().first() == share;
  }

  /** Promise 2: a lease that backs an honest end's contract is not void. */
  private void check(Status status) {
    if (status instanceof Status.Lease lease && lease.potPaid() != null) {
      potPaidAt.putIfAbsent(lease.address(), world.height());
    }
    if (status instanceof Status.Lease lease && lease.verdict() instanceof Verdict.Voided) {
      LeaseTerms terms = world.archive.terms(lease.address());
      for (int end : List.of(terms.parties().getFirst(), terms.parties().getLast())) {
        var latest = of(end, terms.contract()).lastEntry();
        boolean backs =
            latest != null
                && latest.getValue() instanceof Answer.OnContract(var signed)
                && signed.body().lease().equals(lease.address())
                && !signed.body().settled();
        Check.CONTRACT_OUTLIVES_LOCKS.that(
            !backs || !world.plan.isHonest(end) || isClosedBy(end, lease.address()),
            "the lease that backs a live contract is void: %s",
            lease);
      }
    }
  }

  /**
   * No withdrawal retires the version that an honest party has saved, or it could not claim its
   * channel. Every copy that is not fenced holds at least that version.
   */
  private void checkFloor(Status status) {
    if (status instanceof Status.Channel channel && channel.floor() > 0 && !channel.closed()) {
      for (int account : channel.accounts()) {
        if (world.plan.isHonest(account)) {
          var saved = requireNonNull(world.host(account).views().channel(channel.id())).signed();
          Check.CHANNEL_PAYS.that(
              saved != null && saved.body().number() >= channel.floor(),
              "%s holds no version that it may claim: %s",
              world.plan.nameOf(account),
              channel);
        }
      }
    }
  }

  private boolean isClosedBy(int account, Hash lease) {
    return world.archive.versionsOfLease(lease).stream()
        .anyMatch(
            v -> v instanceof LeaseVersion.Closed && world.archive.hasSigned(account, lease, v));
  }
}
