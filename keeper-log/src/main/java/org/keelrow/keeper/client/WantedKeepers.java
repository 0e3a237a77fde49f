package org.keelrow.keeper.client;

import java.util.List;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;

/** Where a node wants its log. It is asked again and again, on any thread, and must not block. */
public interface WantedKeepers {
  List<Endpoint> keepers();

  /** Whether a quorum of this list holds every segment. Until then no keeper leaves for it. */
  default boolean isHistoryAt(Membership list) {
    return true;
  }
}
