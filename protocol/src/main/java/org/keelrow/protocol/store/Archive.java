package org.keelrow.protocol.store;

import java.util.function.Predicate;
import org.keelrow.protocol.command.Event;

/** Parties' old events, outside their records. Only events that are here may leave the records. */
public interface Archive {
  /** It has nothing, so all events stay in the records. */
  Archive NONE =
      new Archive() {
        @Override
        public long through(int account) {
          return 0;
        }

        @Override
        public boolean read(int account, long after, Predicate<Event> visitor) {
          return true;
        }
      };

  /** The number of the account's last event that is here, or 0. */
  long through(int account);

  /** Visits the events after a number, in order. Returns false if the visitor did. */
  boolean read(int account, long after, Predicate<Event> visitor);
}
