package org.keelrow.protocol.message;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/** How many rounds one node may have under way through another. Engines read these, not parties. */
public sealed interface CreditMessage extends Message {
  /** The most that one node may have under way through one peer. */
  int MOST = 8192;

  /** In place of a number of rounds: the peer is far behind with its mail. */
  int LATE = 0;

  /** What the party that is asked is to the rounds in question. */
  enum Role {
    /** It begins them, and speaks for its node. */
    FIRST_END,
    HUB,
    /** It speaks for its node. */
    OTHER_END,
    /** The other end of single commands, which have credit of their own. It speaks for its node. */
    COUNTERPARTY
  }

  static CreditMessage read(int tag, In in) {
    return switch (tag) {
      case 48 -> new Ask(in.choice(Role.values()), in.flag(), in.count(), (int) in.upTo(MOST));
      case 49 -> new Grant(in.choice(Role.values()), in.flag(), in.count(), (int) in.upTo(MOST));
      case 50 -> new Ping(in.flag());
      default -> throw new Malformed("unknown credit message");
    };
  }

  /**
   * Waits in the same queues as the rounds' own messages, and so shows how long those are.
   *
   * @param bulk whether it is for bulk updates, which must leave the queues short
   * @param askedAt the sender's height
   */
  record Ask(Role role, boolean bulk, long askedAt, int underWay) implements CreditMessage {
    @Override
    public void write(Out out) {
      out.u8(48).choice(role).flag(bulk).count(askedAt).count(underWay);
    }
  }

  /** The reply to an ask, whose first three fields it repeats. It replaces every earlier one. */
  record Grant(Role role, boolean bulk, long askedAt, int rounds) implements CreditMessage {
    @Override
    public void write(Out out) {
      out.u8(49).choice(role).flag(bulk).count(askedAt).count(rounds);
    }
  }

  /** Whether a hub is there. It waits behind no party's mail, so a busy hub answers at once. */
  record Ping(boolean wantsReply) implements CreditMessage {
    @Override
    public void write(Out out) {
      out.u8(50).flag(wantsReply);
    }
  }
}
