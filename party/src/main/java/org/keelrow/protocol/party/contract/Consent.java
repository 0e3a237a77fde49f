package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What an ask could cost when this end took it, in the parts of its {@link StepCost} that can rise
 * while it waits.
 *
 * @param restarts whether that covers a return to hubs after a hand-off
 */
record Consent(By by, long conceded, long interest, boolean restarts) implements Writable {
  /** Who answers for the cost. Only ever appended to. */
  enum By {
    /** The owner asked for it, with no limit. */
    OWNER,
    /** The other end asked, and a person is shown the cost. */
    PERSON,
    TOKEN,
    /** The standing policy let it through. */
    POLICY
  }

  static Consent read(In in) {
    return new Consent(in.choice(By.values()), in.count(), in.count(), in.flag());
  }

  @Override
  public void write(Out out) {
    out.choice(by).count(conceded).count(interest).flag(restarts);
  }
}
