package org.keelrow.protocol.party.contract;

import java.util.OptionalLong;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Refusal;

/** How far a contract has come. A claim on the ledger is apart from this; see {@link Dispute}. */
sealed interface Phase {

  /** No complete version names a lease yet. */
  record Opening() implements Phase {
    static final Opening NOW = new Opening();
  }

  record Live() implements Phase {
    static final Live NOW = new Live();
  }

  /** The held version is settled, and a lease has yet to pay. */
  record Settled() implements Phase {
    static final Settled NOW = new Settled();
  }

  /** The open was refused or ran out. It has ended once its leases are refunded. */
  record Failed(Refusal code, OptionalLong endedAt) implements Phase {}

  /** Every lease has paid this end. */
  record Ended(long at) implements Phase {
    @Override
    public OptionalLong endedAt() {
      return OptionalLong.of(at);
    }
  }

  /** The phase of a contract that holds this version, and has neither failed nor ended. */
  static Phase of(ContractVersion held) {
    return held.lease().isZero() ? Opening.NOW : held.settled() ? Settled.NOW : Live.NOW;
  }

  /** Whether it has failed or ended, which no later version undoes. */
  default boolean isOver() {
    return this instanceof Failed || this instanceof Ended;
  }

  default OptionalLong endedAt() {
    return OptionalLong.empty();
  }
}
