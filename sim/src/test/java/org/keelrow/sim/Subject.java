package org.keelrow.sim;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.ledger.Ledger;

/** Tells which object a status or an answer is of, and how high a version it shows. */
final class Subject {
  private Subject() {}

  /** A channel's id, or the address of a lease or contract. */
  static Object of(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel channel -> channel.version().body().channel();
      case Answer.OnContract contract -> contract.version().body().contract();
      case Answer.OnLease lease -> lease.lease();
    };
  }

  static long rank(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel channel -> channel.version().body().number();
      case Answer.OnContract contract -> contract.version().body().number();
      case Answer.OnLease lease -> lease.version().version().rank();
    };
  }

  static @Nullable Status status(Ledger ledger, Answer answer) {
    return switch (answer) {
      case Answer.OnChannel channel -> ledger.channel(channel.version().body().channel());
      case Answer.OnContract contract -> ledger.contract(contract.version().body().contract());
      case Answer.OnLease lease -> ledger.lease(lease.lease());
    };
  }

  /** Where the dispute about an object stands; null for statuses that cannot be disputed. */
  static @Nullable Dispute dispute(@Nullable Status status) {
    return switch (status) {
      case Status.Channel c -> new Dispute(c.id(), c.shown(), c.answerWindow(), c.closed());
      case Status.Lease l ->
          new Dispute(l.address(), l.shownRank(), l.window(), l.verdict() != null);
      case Status.Contract c ->
          new Dispute(c.address(), c.shown().number(), c.window(), c.isFrozen());
      case null, default -> null;
    };
  }

  record Dispute(Object subject, long shown, Status.@Nullable Window window, boolean decided) {}
}
