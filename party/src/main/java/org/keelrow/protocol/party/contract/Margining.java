package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.core.Stored;

/** What an end keeps of a portfolio beside its signed state. */
final class Margining extends Stored.Part implements Writable {
  private long limit;
  private long toldUpTo;
  private int failures;
  private long notBefore;
  private String blocked;

  private Margining(long limit, long toldUpTo, int failures, long notBefore, String blocked) {
    this.limit = limit;
    this.toldUpTo = toldUpTo;
    this.failures = failures;
    this.notBefore = notBefore;
    this.blocked = blocked;
  }

  static Margining none() {
    return new Margining(0, 0, 0, 0, "");
  }

  static Margining read(In in) {
    return new Margining(in.cents(), in.count(), in.id(), in.count(), in.text(Event.MAX_TEXT));
  }

  /** The most that its owner lets it lose. It is 0 until that is set, and in any other contract. */
  long limit() {
    return limit;
  }

  /** The owner has heard of the calls, closing seals and close-outs up to this height. */
  long toldUpTo() {
    return toldUpTo;
  }

  /** How many margin steps have failed since the state last changed. */
  int failures() {
    return failures;
  }

  /** When the next may be tried. */
  long notBefore() {
    return notBefore;
  }

  /** Why the last was not made, or empty. */
  String blocked() {
    return blocked;
  }

  void setLimit(long cents) {
    limit = cents;
    notBefore = 0;
    changed();
  }

  void endPause() {
    if (notBefore > 0) {
      notBefore = 0;
      changed();
    }
  }

  void told(long height) {
    toldUpTo = height;
    save();
  }

  void failed(long nextTry) {
    failures++;
    notBefore = nextTry;
    changed();
  }

  void block(String why) {
    String fitted = Out.fitted(why, Event.MAX_TEXT);
    if (!fitted.equals(blocked)) {
      blocked = fitted;
      save();
    }
  }

  void startAfresh() {
    if (failures > 0 || !blocked.isEmpty()) {
      failures = 0;
      notBefore = 0;
      blocked = "";
      save();
    }
  }

  @Override
  public void write(Out out) {
    out.count(limit).count(toldUpTo).count(failures).count(notBefore).text(blocked);
  }
}
