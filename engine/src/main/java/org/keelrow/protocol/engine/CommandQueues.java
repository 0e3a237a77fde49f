package org.keelrow.protocol.engine;

/**
 * The commands that wait for room or credit, and have not reached their parties.
 *
 * @param refusing whether some queue is overloaded
 */
public record CommandQueues(long length, long oldestNanos, boolean refusing) {
  public static final CommandQueues EMPTY = new CommandQueues(0, 0, false);

  public CommandQueues and(CommandQueues others) {
    return new CommandQueues(
        length + others.length,
        Math.max(oldestNanos, others.oldestNanos),
        refusing || others.refusing);
  }
}
