package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A step that one end wants, agreed before anyone signs it.
 *
 * @param route for a MOVE, the path that is wanted
 * @param expiry the last height at which it may be signed
 */
public record Ask(Step step, Route route, long expiry, Stage stage) implements Writable {
  /** How far an ask has come. */
  public enum Stage {
    SENT,
    /** The other end's owner must approve it. */
    WAITING,
    GRANTED,
    REJECTED
  }

  private static final Stage[] STAGES = Stage.values();

  public static Ask read(In in) {
    return new Ask(Step.read(in), Route.read(in), in.count(), in.choice(STAGES));
  }

  public Ask at(Stage next) {
    return new Ask(step, route, expiry, next);
  }

  @Override
  public void write(Out out) {
    out.put(step).put(route).count(expiry).choice(stage);
  }
}
