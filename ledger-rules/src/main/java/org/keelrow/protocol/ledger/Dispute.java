package org.keelrow.protocol.ledger;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * An open window, with what the ledger knows of it beyond its object's status.
 *
 * @param key the lease's or contract's address, or {@link #keyOf} the channel
 * @param claimed the channel or contract version that the claim showed; for a pot, who handed it
 *     off; for a lease's notice, the hop
 * @param answerBytes its largest possible answer, for which its end block keeps room
 * @param forfeit whether an answer has proved that the {@link #accused} had revoked what it relied
 *     on
 * @param line where its next answer waits
 * @param best the best answer that waits for a block
 */
record Dispute(
    Hash key,
    Kind kind,
    Status.Window window,
    long claimed,
    int answerBytes,
    boolean forfeit,
    Line line,
    @Nullable Answer best)
    implements Writable {

  enum Kind {
    CHANNEL,
    CONTRACT,
    LEASE_CLAIM,
    HAND_OFF,

    /** Release 0.1.0 had it, and no ledger that opens has. */
    BARE_HAND_OFF,

    /** It judges a fast hand-off's pot. */
    POT_CLAIM,
    LONE_WITHDRAWAL,
    CONTRACT_NOTICE,
    LEASE_NOTICE
  }

  enum Line {
    /** The first answer in its window. */
    FIRST,

    /** Answers are free and a cheat can make any number, so only the first has priority. */
    FURTHER;

    static Line read(In in) {
      long stored = in.upTo(2);
      Malformed.unless(stored != 1, "no release has written that line");
      return stored == 0 ? FIRST : FURTHER;
    }

    /** Format 1 had another line between these two. */
    int stored() {
      return this == FIRST ? 0 : 2;
    }
  }

  static Dispute read(In in) {
    return new Dispute(
        Hash.read(in),
        readKind(in),
        new Status.Window(in.id(), in.count(), in.count()),
        in.count(),
        in.id(),
        in.flag(),
        Line.read(in),
        in.maybe(Answer::read));
  }

  private static Kind readKind(In in) {
    Kind kind = in.choice(Kind.values());
    BareHandOffs.refuseIf(kind == Kind.BARE_HAND_OFF);
    return kind;
  }

  /** A key that no address equals. */
  static Hash keyOf(int channel) {
    return new Hash(0, 0, 0, channel);
  }

  static int channelOf(Hash key) {
    return (int) key.w3();
  }

  /** Whose bond an answer can cost. The claimant of a pot only asks for it to be judged. */
  int accused() {
    return kind == Kind.POT_CLAIM ? (int) claimed : window.sender();
  }

  Dispute withAnswer(Line next, @Nullable Answer answer) {
    return new Dispute(key, kind, window, claimed, answerBytes, forfeit, next, answer);
  }

  Dispute forfeited() {
    return new Dispute(key, kind, window, claimed, answerBytes, true, line, best);
  }

  @Override
  public void write(Out out) {
    out.put(key).choice(kind).put(window).count(claimed).count(answerBytes).flag(forfeit);
    out.count(line.stored()).maybe(best);
  }
}
