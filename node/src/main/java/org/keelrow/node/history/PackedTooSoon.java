package org.keelrow.node.history;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.party.Packable;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** Finds the leases and contracts that release 0.7.0 packed before their horizons. */
final class PackedTooSoon {
  private PackedTooSoon() {}

  /** Up to so many that no live record has, among the packed keys from one on. */
  static List<Packable> find(
      Store live, Packable.Finder finder, byte[] from, long height, int most) {
    List<Packable> found = new ArrayList<>();
    finder
        .live()
        .archive()
        .scan(
            Records.prefix(Records.account(from), Records.kind(from)),
            from,
            (key, value) -> {
              if (finder.find(new Write(key, value), 0) instanceof Packable one
                  && height <= one.since()
                  && live.get(key) == null) {
                found.add(one);
              }
              return found.size() < most && !Thread.currentThread().isInterrupted();
            });
    return found;
  }
}
