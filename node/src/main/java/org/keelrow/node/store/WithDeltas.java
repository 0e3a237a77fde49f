package org.keelrow.node.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** The saved records as they were written: the stored ones, with the {@link Deltas} that hold. */
final class WithDeltas implements Store {
  private final Store stored;
  private final Map<Blob, byte[]> values = new ConcurrentHashMap<>();

  WithDeltas(Store stored) {
    this.stored = stored;
  }

  /**
   * Takes saved changes in the order of the log, once the store shows the writes beside them. Only
   * a record's last is shown, or a reader could see it go back.
   */
  void onSaved(List<Deltas.Change> changes) {
    Map<Blob, Deltas.Change> last = HashMap.newHashMap(changes.size());
    changes.forEach(change -> last.put(change.key, change));
    last.forEach((key, change) -> values.compute(key, (_, _) -> change.value));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = Records.mayHoldAnswer(key) ? values.get(new Blob(key)) : null;
    return value != null ? value : stored.get(key);
  }

  /** A delta may end during the scan, which would then show its base. So they are read first. */
  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    Map<Blob, byte[]> later = startingWith(prefix);
    stored.scan(
        prefix,
        from,
        later.isEmpty()
            ? visitor
            : (key, value) -> visitor.test(key, later.getOrDefault(new Blob(key), value)));
  }

  private Map<Blob, byte[]> startingWith(byte[] prefix) {
    if (values.isEmpty() || (prefix.length > Integer.BYTES && !Records.mayHoldAnswer(prefix))) {
      return Map.of();
    }
    Map<Blob, byte[]> found = new HashMap<>();
    values.forEach(
        (key, value) -> {
          if (key.size() >= prefix.length
              && Arrays.equals(key.bytes(), 0, prefix.length, prefix, 0, prefix.length)) {
            found.put(key, value);
          }
        });
    return found;
  }
}
