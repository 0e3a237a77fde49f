package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Stored;

/** How far a party has got in leaving a lease, by a close or by a hand-off. */
final class Ending extends Stored.Part {
  static final int MOST_REQUESTS = 64;

  private Exit exit;
  private OptionalLong closingSince;
  private OptionalLong handOffUntil;
  private boolean sawPot;
  private List<Long> requests;

  Ending(
      Exit exit,
      OptionalLong closingSince,
      OptionalLong handOffUntil,
      boolean sawPot,
      List<Long> requests) {
    this.exit = exit;
    this.closingSince = closingSince;
    this.handOffUntil = handOffUntil;
    this.sawPot = sawPot;
    this.requests = List.copyOf(requests);
  }

  static Ending none() {
    return new Ending(Exit.None.NOW, OptionalLong.empty(), OptionalLong.empty(), false, List.of());
  }

  Exit exit() {
    return exit;
  }

  boolean isDue() {
    return exit instanceof Exit.Due;
  }

  /** Since when this party has wanted it closed. */
  OptionalLong closingSince() {
    return closingSince;
  }

  boolean isClosing() {
    return closingSince.isPresent();
  }

  /** The last height at which a hand-off of this party's could still land, if it has sent one. */
  OptionalLong handOffUntil() {
    return handOffUntil;
  }

  /** Whether a hand-off of this party's could still land after this height. */
  boolean mayLandAfter(long height) {
    return handOffUntil.isPresent() && height < handOffUntil.getAsLong();
  }

  /** Whether the ledger has ever shown a pot for it. */
  boolean hasSeenAPot() {
    return sawPot;
  }

  /** The ids of the owner's requests that wait for its hand-off. */
  List<Long> requests() {
    return requests;
  }

  /** A renewal or a close has failed. The first failure sets the slot. */
  void failed(long height) {
    if (exit.failedAt().isEmpty()) {
      exit = Exit.of(Heights.of(height), exit.dueAt());
      save();
    }
  }

  /** A renewal has completed in good time. */
  void recovered() {
    exit = Exit.of(OptionalLong.empty(), exit.dueAt());
    save();
  }

  void handOffNow(long height) {
    exit = Exit.of(exit.failedAt(), Heights.of(height));
    changed();
  }

  void startClosing(long height) {
    if (closingSince.isEmpty()) {
      closingSince = Heights.of(height);
      changed();
    }
  }

  /** The other end has done its part, so the wait for it starts again. */
  void restartClosing(long height) {
    closingSince = Heights.of(height);
    save();
  }

  void stopClosing() {
    if (closingSince.isPresent()) {
      closingSince = OptionalLong.empty();
      changed();
    }
  }

  /** A hand-off is about to leave. */
  void handOffSent(long until) {
    handOffUntil = OptionalLong.of(until);
    save();
  }

  /** The same, if its channel's record saves that; see {@link HandOffsUnderWay}. */
  void handOffSavedByChannel(long until) {
    handOffUntil = OptionalLong.of(until);
    saveWithTheNextChange();
  }

  /** An unjudged pot may go back while this party's own hand-off can still land. */
  void potSeen(boolean unjudged) {
    sawPot = true;
    handOffUntil = unjudged ? handOffUntil : OptionalLong.empty();
    save();
  }

  /** The same for an unjudged pot that its channel's record saves; see {@link Repayments}. */
  void potSavedByChannel() {
    sawPot = true;
    saveWithTheNextChange();
  }

  void await(long request) {
    requests = Stream.concat(requests.stream(), Stream.of(request)).toList();
    changed();
  }

  void answered() {
    requests = List.of();
    save();
  }
}
