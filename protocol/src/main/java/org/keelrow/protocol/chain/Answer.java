package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.SignedLease;

/** A complete version, shown in an open window. */
public sealed interface Answer extends Submission {
  /** Whether the status is of this answer's object, has an open window, and shows less. */
  boolean beats(Status status);

  /** Whether its object, which has this status, has an open window and a use for it. */
  default boolean addsTo(Status status) {
    return status.answerWindow() != null && Given.of(this).addsTo(Given.shownBy(status));
  }

  /** Of two answers about one object, the higher stands. */
  default long rank() {
    return switch (this) {
      case OnChannel on -> on.version().body().number();
      case OnContract on -> on.version().body().number();
      case OnLease on -> on.version().version().rank();
    };
  }

  static Answer read(In in) {
    if (Submission.read(in) instanceof Answer answer) {
      return answer;
    }
    throw new Malformed("not an answer");
  }

  /** Answers a channel claim. */
  record OnChannel(Cosigned<ChannelVersion> version) implements Answer {
    static final int TAG = 2;

    @Override
    public boolean beats(Status status) {
      return status instanceof Status.Channel channel
          && channel.id() == version.body().channel()
          && channel.answerWindow() != null
          && channel.shown() < version.body().number();
    }

    @Override
    public void write(Out out) {
      out.u8(TAG).put(version);
    }
  }

  /** Answers a contract claim. */
  record OnContract(Cosigned<ContractVersion> version) implements Answer {
    static final int TAG = 3;

    @Override
    public boolean beats(Status status) {
      return status instanceof Status.Contract contract
          && contract.address().equals(version.body().contract())
          && contract.window() != null
          && contract.shown().number() < version.body().number();
    }

    @Override
    public void write(Out out) {
      out.u8(TAG).put(version);
    }
  }

  /**
   * Answers a lease claim or a hand-off.
   *
   * @param removals with CLOSED, neighbours' signatures on {@link SignedLease#removalDigest}; one
   *     by the sender of the hand-off costs it its bond
   */
  record OnLease(Hash lease, SignedLease version, List<Signature> removals) implements Answer {
    static final int TAG = 4;

    @Override
    public boolean beats(Status status) {
      return status instanceof Status.Lease seen
          && seen.address().equals(lease)
          && seen.window() != null
          && seen.shownRank() < version.version().rank();
    }

    @Override
    public void write(Out out) {
      out.u8(TAG).put(lease).put(version).list(removals);
    }
  }
}
