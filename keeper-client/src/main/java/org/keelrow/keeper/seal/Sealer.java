package org.keelrow.keeper.seal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Seals a node's batches, and works out what each does to the {@link StateDigest}. Any thread may
 * use it, but batches that share a key must be sealed in the order in which they are saved.
 */
public final class Sealer {
  /** A sealed batch. */
  public static final class Batch {
    private final byte[] run;
    private final StateDigest change;
    private final List<Latest> written;

    private Batch(byte[] run, StateDigest change, List<Latest> written) {
      this.run = run;
      this.change = change;
      this.written = written;
    }

    public byte[] run() {
      return run;
    }

    public StateDigest change() {
      return change;
    }
  }

  /** A write that the store does not show yet. Two are never equal, even with the same value. */
  private static final class Latest {
    final Blob key;
    final @Nullable Member member;

    Latest(Blob key, @Nullable Member member) {
      this.key = key;
      this.member = member;
    }
  }

  /** About 6 MB when all are taken. */
  private static final int RECENT_SLOTS = 1 << 15;

  private static final int PART_BYTES = 1 << 20;

  private final LogKey logKey;
  private final Store store;
  private final Map<Blob, Latest> unstored = new ConcurrentHashMap<>();

  /** Records that were rewritten lately, by hash. It saves sealing their old values again. */
  private final AtomicReferenceArray<@Nullable Latest> recent;

  /**
   * @param store the node's records in clear, as of the batches passed to {@link #onStored}
   */
  public Sealer(LogKey logKey, Store store) {
    this(logKey, store, RECENT_SLOTS);
  }

  private Sealer(LogKey logKey, Store store, int recentSlots) {
    this.logKey = logKey;
    this.store = store;
    this.recent = new AtomicReferenceArray<>(recentSlots);
  }

  /** One for a few batches, which takes no room to remember recent records. */
  public static Sealer brief(LogKey logKey, Store store) {
    return new Sealer(logKey, store, 1);
  }

  public Batch seal(List<Write> batch) {
    RecordCipher cipher = logKey.cipher();
    List<Write> sealed = batch.stream().map(cipher::seal).toList();
    List<Latest> written = new ArrayList<>(batch.size());
    StateDigest change = new StateDigest();
    for (int i = 0; i < batch.size(); i++) {
      byte[] key = batch.get(i).key();
      Write write = sealed.get(i);
      Latest latest = new Latest(new Blob(key), write.value() == null ? null : Member.of(write));
      Member replaced = replace(latest, cipher, key);
      if (replaced != null) {
        change.remove(replaced);
      }
      if (latest.member != null) {
        change.add(latest.member);
      }
      written.add(latest);
    }
    return new Batch(Writes.encode(sealed), change, written);
  }

  /** Reads the whole store, and seals it on all cores. */
  public StateDigest digestOfStore() {
    StateDigest digest = new StateDigest();
    List<Write> part = new ArrayList<>();
    long[] bytes = {0};
    store.scan(
        new byte[0],
        new byte[0],
        (key, value) -> {
          part.add(new Write(key, value));
          bytes[0] += key.length + value.length;
          if (bytes[0] >= PART_BYTES) {
            digest.add(digestOf(part));
            part.clear();
            bytes[0] = 0;
          }
          return true;
        });
    return digest.add(digestOf(part));
  }

  private StateDigest digestOf(List<Write> records) {
    return records.parallelStream()
        .collect(
            StateDigest::new,
            (digest, record) -> digest.add(logKey.cipher().seal(record)),
            StateDigest::add);
  }

  /** The store now shows this batch, and all that were sealed before it with any of its keys. */
  public void onStored(Batch batch) {
    batch.written.forEach(latest -> unstored.remove(latest.key, latest));
  }

  /** Notes a write, and returns the record that it replaces. */
  private @Nullable Member replace(Latest latest, RecordCipher cipher, byte[] key) {
    int slot = latest.key.hashCode() & (recent.length() - 1);
    Latest before = unstored.put(latest.key, latest);
    Latest remembered = recent.get(slot);
    if (remembered != null && remembered.key.equals(latest.key)) {
      recent.set(slot, latest);
      return remembered.member;
    }
    Member replaced = before == null ? stored(cipher, key) : before.member;
    if (replaced != null && latest.member != null) {
      recent.set(slot, latest);
    }
    return replaced;
  }

  private @Nullable Member stored(RecordCipher cipher, byte[] key) {
    byte[] value = store.get(key);
    return value == null ? null : Member.of(cipher.seal(new Write(key, value)));
  }
}
