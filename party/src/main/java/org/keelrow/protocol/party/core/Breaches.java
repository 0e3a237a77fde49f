package org.keelrow.protocol.party.core;

import java.util.HashSet;
import java.util.Set;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/**
 * The channels, leases and contracts that break an invariant. The party sends nothing about one for
 * as long as it does, so no signature leaves on a state that it does not understand. It does not
 * stop, since whatever brought the breach about could do so again after every start.
 */
public final class Breaches {
  /** Hears of a breach when it begins, and again after each start. */
  public interface Listener {
    /** For tests, in which any breach is a failure. */
    Listener FAIL =
        (_, invariant) -> {
          throw new AssertionError(invariant);
        };

    void onBreach(String record, String invariant);
  }

  private final Listener listener;

  /** Channels' ids, and leases' and contracts' addresses. */
  private final Set<Object> broken = new HashSet<>();

  Breaches(Listener listener) {
    this.listener = listener;
  }

  /** Looks at a record that is about to be written, or has been read at a start. */
  public void check(Object id, Stored record) {
    String invariant = record.brokenInvariant();
    if (invariant != null && broken.add(id)) {
      listener.onBreach(record.toString(), invariant);
    } else if (invariant == null && !broken.isEmpty()) {
      broken.remove(id);
    }
  }

  boolean hasAny() {
    return !broken.isEmpty();
  }

  boolean silences(Message message) {
    return switch (message) {
      case ChannelMessage about -> broken.contains(about.channel());
      case LeaseMessage about -> broken.contains(about.lease());
      case ContractMessage about -> broken.contains(about.contract());
      case CreditMessage _ -> false;
    };
  }
}
