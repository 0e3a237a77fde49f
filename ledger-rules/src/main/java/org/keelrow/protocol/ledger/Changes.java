package org.keelrow.protocol.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Status;

/** The latest status of each object that the block being made has changed. */
final class Changes {
  private record Key(Class<?> kind, Object id) {}

  private Map<Key, Status> changed = new LinkedHashMap<>();

  void note(Object id, Status status) {
    changed.put(new Key(status.getClass(), id), status);
  }

  List<Status> drain() {
    List<Status> statuses = List.copyOf(changed.values());
    changed = new LinkedHashMap<>();
    return statuses;
  }
}
