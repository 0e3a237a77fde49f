package org.keelrow.check.record;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * One call and what came of it, or a note. Times are microseconds on the recorder's clock.
 *
 * @param call the API's name for the call, or the kind of note
 * @param answer null if the call failed
 * @param text the failure as {@code CODE: detail}, or the note
 */
public record Entry(
    String call,
    long sent,
    long answered,
    @Nullable Message query,
    @Nullable Message answer,
    String text) {
  /** Notes that end the opening readings and begin the closing ones. */
  public static final String TRADING = "trading";

  public static final String CLOSING = "closing";

  /** A note of a fault, or of its end. */
  public static final String FAULT = "fault";

  /** The faults so far are over: every process serves, and every keeper has caught up. */
  public static final String WHOLE = "whole";

  /** A note of a process that stopped by itself or never came back, or of a wait that ran out. */
  public static final String TROUBLE = "trouble";

  public static Entry note(String kind, long at, String text) {
    return new Entry(kind, at, at, null, null, text);
  }
}
