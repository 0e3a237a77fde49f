package org.keelrow.protocol.ledger;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Release;

/**
 * The queued releases by sender and lease. The ends sign each repeat anew, so the queue cannot know
 * one by its bytes.
 */
final class QueuedReleases {
  private record Key(int sender, Hash lease) {}

  private final Map<Key, List<Waiting.Entry>> queued = new ConcurrentHashMap<>();

  /** The last height at which one of them can pay, or -1. Any thread may ask. */
  long expiry(int sender, Hash lease) {
    long last = -1;
    for (Waiting.Entry entry : queued.getOrDefault(new Key(sender, lease), List.of())) {
      last = Math.max(last, Math.min(entry.expiry, releaseIn(entry).expiry()));
    }
    return last;
  }

  void add(Waiting.Entry entry) {
    queued.merge(
        keyOf(entry),
        List.of(entry),
        (old, more) -> Stream.concat(old.stream(), more.stream()).toList());
  }

  void remove(Waiting.Entry entry) {
    queued.computeIfPresent(
        keyOf(entry),
        (_, old) ->
            old.size() == 1 ? null : old.stream().filter(each -> !each.equals(entry)).toList());
  }

  private static Key keyOf(Waiting.Entry entry) {
    return new Key(entry.sender(), releaseIn(entry).lease());
  }

  private static Release releaseIn(Waiting.Entry entry) {
    return ((Item.ReleasePot) entry.item()).release().body();
  }
}
