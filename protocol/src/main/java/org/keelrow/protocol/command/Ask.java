package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A step that one end wants, agreed before anyone signs it.
 *
 * @param route for a MOVE, the path that is wanted
 * @param expiry the last height at which it may be signed
 * @param basis the contract's version that its maker saw; 0 for an open or a change of path alone
 */
public record Ask(Step step, Route route, long expiry, Stage stage, long basis)
    implements Writable {
  /** How far an ask has come. */
  public enum Stage {
    SENT,
    /** The other end's owner must approve it. */
    WAITING,
    GRANTED,
    REJECTED
  }

  /**
   * What an owner says of the ask that its command may make. It is no part of what is asked, so a
   * repeat of the command may differ in it, but may not name another rate.
   *
   * @param seenVersion the version that the owner saw; 0 for the one that the party holds, or
   *     {@link #AS_OPENED}
   * @param lifetimeMs how long the ask stands, which is cut to half a lease length; 0 for the
   *     default
   * @param ratePpm for an open or a re-route, the most that its hubs may charge together. With
   *     null, an open takes the price of the best path when the command is taken, and a re-route
   *     keeps to the contract's accepted price.
   * @param until the last height at which it may be signed, however late the command is taken
   * @param quoted whether the rate is that of a quote, and not one that the request names
   */
  public record Scope(
      long seenVersion, long lifetimeMs, @Nullable Long ratePpm, long until, boolean quoted) {
    /** For an owner that has not said what it saw, and is taken to know only the terms. */
    public static final long AS_OPENED = -1;

    public static final Scope USUAL = new Scope(0, 0);
    public static final Scope LONGEST = new Scope(0, Long.MAX_VALUE);

    public Scope(long seenVersion, long lifetimeMs) {
      this(seenVersion, lifetimeMs, null);
    }

    public Scope(long seenVersion, long lifetimeMs, @Nullable Long ratePpm) {
      this(seenVersion, lifetimeMs, ratePpm, Long.MAX_VALUE);
    }

    public Scope(long seenVersion, long lifetimeMs, @Nullable Long ratePpm, long until) {
      this(seenVersion, lifetimeMs, ratePpm, until, false);
    }

    public Scope heldToQuote(long quotedPpm) {
      return new Scope(seenVersion, lifetimeMs, quotedPpm, until, true);
    }

    public @Nullable Long namedPpm() {
      return quoted ? null : ratePpm;
    }
  }

  private static final Stage[] STAGES = Stage.values();

  public Ask {
    Malformed.unless(basis >= 0 && basis <= In.MAX_CENTS, "version out of range");
  }

  public Ask(Step step, Route route, long expiry, Stage stage) {
    this(step, route, expiry, stage, 0);
  }

  /** The stage and the basis share one number, which for a basis of 0 is the stage alone. */
  public static Ask read(In in) {
    Step step = Step.read(in);
    Route route = Route.read(in);
    long expiry = in.count();
    long both = in.count();
    return new Ask(step, route, expiry, STAGES[(int) (both % STAGES.length)], both / STAGES.length);
  }

  public Ask at(Stage next) {
    return new Ask(step, route, expiry, next, basis);
  }

  /** The same, but expiring by this height. */
  public Ask until(long height) {
    return new Ask(step, route, Math.min(expiry, height), stage, basis);
  }

  @Override
  public void write(Out out) {
    out.put(step).put(route).count(expiry).count(basis * STAGES.length + stage.ordinal());
  }
}
