package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.doc.LeaseTerms;

/** A party's part in a lease, with what only that part can do. */
sealed interface Role {
  /** A party that puts up a stake. */
  sealed interface End extends Role {
    /** Whether it has signed a release of the pot. */
    boolean released();

    /** Whether it has been paid, and has told the contract. */
    boolean collected();

    End with(boolean released, boolean collected);
  }

  /** The end that drafts every version, and pays the interest. */
  record First(boolean released, boolean collected) implements End {
    @Override
    public End with(boolean nowReleased, boolean nowCollected) {
      return new First(nowReleased, nowCollected);
    }
  }

  record Last(boolean released, boolean collected) implements End {
    @Override
    public End with(boolean nowReleased, boolean nowCollected) {
      return new Last(nowReleased, nowCollected);
    }
  }

  /** A party that lends. It is leaving if it has been told to decline the next renewal. */
  record Hub(boolean leaving) implements Role {}

  static Role at(
      int position, LeaseTerms terms, boolean released, boolean collected, boolean leaving) {
    if (position == 0) {
      return new First(released, collected);
    }
    return position > terms.hubs() ? new Last(released, collected) : new Hub(leaving);
  }
}
