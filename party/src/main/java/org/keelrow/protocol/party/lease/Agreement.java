package org.keelrow.protocol.party.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.SignedLease;

/**
 * What the parties to a lease have agreed so far. The version in the making is its {@link Round}.
 */
sealed interface Agreement {
  /** No version is complete yet. */
  record Arming() implements Agreement {
    static final Arming NOW = new Arming();
  }

  /** A term is complete. It has no signatures if the ledger holds them. */
  record Armed(SignedLease term) implements Agreement {}

  /** This party has signed its one CLOSED version, which is not complete. */
  record Closing(@Nullable SignedLease term, SignedLease signedClose) implements Agreement {}

  /** CLOSED is complete. It outranks the term, whose signatures are no longer kept. */
  record Closed(@Nullable SignedLease term, SignedLease closed) implements Agreement {}

  /**
   * This party has never signed the lease, and now never will.
   *
   * @param seen {@link Arming}, unless lying keepers have hidden from the party that it did sign
   */
  record Abandoned(Agreement seen) implements Agreement {
    @Override
    public @Nullable SignedLease term() {
      return seen.term();
    }

    @Override
    public @Nullable SignedLease closed() {
      return seen.closed();
    }
  }

  /** The highest complete ACTIVE version. */
  default @Nullable SignedLease term() {
    return null;
  }

  default @Nullable SignedLease signedClose() {
    return null;
  }

  default @Nullable SignedLease closed() {
    return null;
  }

  /** Once a higher term is complete. */
  default Agreement holding(SignedLease term) {
    return switch (this) {
      case Arming _, Armed _ -> new Armed(term);
      case Closing closing -> new Closing(term, closing.signedClose());
      case Closed _ -> throw new IllegalStateException("no term outranks CLOSED");
      case Abandoned(Agreement seen) -> new Abandoned(seen.holding(term));
    };
  }

  /** Once CLOSED is complete. */
  default Agreement closedBy(SignedLease closed) {
    SignedLease term = term();
    Closed next =
        new Closed(term == null ? null : new SignedLease(term.version(), List.of()), closed);
    return this instanceof Abandoned ? new Abandoned(next) : next;
  }
}
