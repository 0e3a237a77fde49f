package org.keelrow.net;

/**
 * When one end of a connection sends a keep-alive, and when it gives the other up. Time is counted
 * in ticks, so a process that was itself frozen does not blame its peers.
 *
 * <p>An end that <em>watches</em> writes something at every tick, and always expects to hear. An
 * end that <em>rests</em> expects to hear only once it has written twice with no reply, and makes
 * sure that it writes once it has read twice. So a request and its reply need no keep-alive, a
 * quiet connection costs nothing, and either kind of end suits the other.
 */
final class Liveness {
  static final int SILENT_TICKS = 4;
  static final int UNUSED_TICKS = 200;

  /** With one, every last reply would need a keep-alive, and keep-alives would never end. */
  private static final int TWICE = 2;

  enum Step {
    NOTHING,
    KEEP_ALIVE,
    CLOSE_SILENT,
    CLOSE_UNUSED
  }

  private boolean rests;
  private boolean closesUnused;
  private boolean wroteLately;
  private long writtenSinceHeard;
  private long readSinceWritten;
  private int silentTicks;
  private int unusedTicks;

  /** Until this is called, it watches. */
  void rest(boolean closeUnused) {
    rests = true;
    closesUnused = closeUnused;
  }

  boolean rests() {
    return rests;
  }

  void onBytes() {
    silentTicks = 0;
    writtenSinceHeard = 0;
  }

  void onFrameRead() {
    readSinceWritten++;
    unusedTicks = 0;
  }

  /** Returns whether to answer it now. */
  boolean onKeepAliveRead() {
    return ++readSinceWritten >= TWICE && rests;
  }

  void onFrameWritten() {
    wroteLately = true;
    writtenSinceHeard++;
    readSinceWritten = 0;
    unusedTicks = 0;
  }

  void onKeepAliveWritten() {
    readSinceWritten = 0;
  }

  /**
   * @param paused whether this end has stopped reading
   * @param midFrame whether a frame has begun to arrive
   * @param backlog whether frames wait to be written
   */
  Step tick(boolean paused, boolean midFrame, boolean backlog) {
    boolean wrote = wroteLately;
    wroteLately = false;
    if (rests && writtenSinceHeard < TWICE && !backlog && !midFrame) {
      silentTicks = 0;
    } else if (!paused && ++silentTicks > SILENT_TICKS) {
      return Step.CLOSE_SILENT;
    }
    if (closesUnused && !paused && !backlog && !midFrame && ++unusedTicks > UNUSED_TICKS) {
      return Step.CLOSE_UNUSED;
    }
    boolean owed =
        (rests && readSinceWritten >= TWICE) || (!wrote && (!rests || paused || midFrame));
    return owed && !backlog ? Step.KEEP_ALIVE : Step.NOTHING;
  }
}
