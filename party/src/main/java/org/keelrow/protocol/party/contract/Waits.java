package org.keelrow.protocol.party.contract;

import java.util.OptionalLong;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Stored;

/** The heights from which a contract's waits are timed. */
final class Waits extends Stored.Part {
  /** Release 0.5.0 stored 1 once it had told of the last part, so a count is stored one higher. */
  private static final int ALL_PASSED = Integer.MAX_VALUE;

  private long since;
  private OptionalLong signedAt;
  private OptionalLong settlingSince;
  private int partsPassed;

  Waits(long since, OptionalLong signedAt, OptionalLong settlingSince, int partsPassed) {
    this.since = since;
    this.signedAt = signedAt;
    this.settlingSince = settlingSince;
    this.partsPassed = partsPassed;
  }

  /** When it last made progress other than by a mark. Repeats are timed from this. */
  long since() {
    return since;
  }

  /** When this end first signed a step, other than a mark, that is still undecided. */
  OptionalLong signedAt() {
    return signedAt;
  }

  /** When this end first offered to settle it at maturity, or signed its settlement. */
  OptionalLong settlingSince() {
    return settlingSince;
  }

  /** How many parts were found past their earliest maturity. Its owner knows of any that waited. */
  int partsPassed() {
    return partsPassed;
  }

  static int readPartsPassed(In in) {
    int stored = in.id();
    return stored == 1 ? ALL_PASSED : Math.max(0, stored - 1);
  }

  int storedPartsPassed() {
    return partsPassed == ALL_PASSED ? 1 : partsPassed == 0 ? 0 : partsPassed + 1;
  }

  void progressed(long height) {
    since = height;
    save();
  }

  /** This end has signed a step that the other end can still take or leave. */
  void optionGiven(long height) {
    if (signedAt.isEmpty()) {
      signedAt = Heights.of(height);
      save();
    }
  }

  void optionEnded() {
    if (signedAt.isPresent()) {
      signedAt = OptionalLong.empty();
      save();
    }
  }

  void offeredToSettle(long height) {
    if (settlingSince.isEmpty()) {
      settlingSince = Heights.of(height);
      save();
    }
  }

  /** A top-up that was signed in time has completed, after the state before it had matured. */
  void notSettling() {
    if (settlingSince.isPresent()) {
      settlingSince = OptionalLong.empty();
      save();
    }
  }

  void settled(long signedAt) {
    settlingSince = Heights.of(signedAt);
    save();
  }

  void passPart() {
    partsPassed++;
    save();
  }
}
