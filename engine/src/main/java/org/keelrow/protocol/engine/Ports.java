package org.keelrow.protocol.engine;

import java.util.List;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.store.Write;

/** All that an {@link Engine} asks of the process that runs it. None of these calls may wait. */
public interface Ports {
  /** The time in nanoseconds, from any origin. It never goes back. */
  long nanos();

  /**
   * Adds a batch to the log, to be saved whole or not at all, and after all earlier ones.
   *
   * @return a ticket for {@link Engine#onSaved}: positive, and no less than the one before
   */
  long save(List<Write> batch);

  /** Whether the log holds more than it can send, so that a new batch would wait behind others. */
  default boolean isCongested() {
    return false;
  }

  /** For how long mail of this class has waited to be given to the engine, or 0. */
  default long mailAgeNanos(MailClass kind) {
    return 0;
  }

  /** Whether even the quickest saves take so long that one fewer in a row is worth a write more. */
  default boolean areKeepersFar() {
    return false;
  }

  /** Whether the client of a request that has no reply yet has been shut out. */
  default boolean isRevoked(long ticket) {
    return false;
  }

  /** The request with this ticket goes to its party now. */
  default void onTaken(long ticket) {}

  /** Asks for a turn soon. Unlike the other calls, it may come from another engine's thread. */
  void wake();

  /** An empty parcel. */
  Parcel parcel();

  void submit(Submission submission);

  /** The one reply to the command that came with this ticket. */
  void reply(int account, Effects.Answered answered);

  /** The party's events up to this number are saved. */
  void onEvents(int account, long last);

  /** Mail that leaves together. It can be made ready while its save is under way. */
  interface Parcel {
    void add(int from, List<Effects.Send> sends);

    /** How much it has encoded. */
    default long bytes() {
      return 0;
    }

    void send();
  }
}
