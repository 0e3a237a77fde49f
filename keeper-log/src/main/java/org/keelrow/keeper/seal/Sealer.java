package org.keelrow.keeper.seal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  /** A store that keeps some records' members, which saves sealing their old values again. */
  public interface Remembering extends Store {
    /** Null says nothing about whether the record exists. */
    @Nullable Member memberOf(byte[] key);
  }

  /** A sealed batch. */
  public static final class Batch {
    private final byte[] run;
    private final StateDigest change;
    private final List<Digested> written;

    private Batch(byte[] run, StateDigest change, List<Digested> written) {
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

    public List<Digested> written() {
      return written;
    }
  }

  private static final int PART_BYTES = 1 << 20;

  private final LogKey logKey;
  private final Store store;
  private final Map<Blob, Digested> unstored = new ConcurrentHashMap<>();

  /**
   * @param store the node's records in clear, as of the batches passed to {@link #onStored}
   */
  public Sealer(LogKey logKey, Store store) {
    this.logKey = logKey;
    this.store = store;
  }

  public Batch seal(List<Write> batch) {
    RecordCipher cipher = logKey.cipher();
    List<Write> sealed = new ArrayList<>(batch.size());
    for (Write write : batch) {
      sealed.add(cipher.seal(write));
    }
    byte[] run = Writes.encode(sealed);
    List<Digested> written = new ArrayList<>(batch.size());
    StateDigest change = new StateDigest();
    for (Writes each = new Writes(run); each.next(); ) {
      Member member = null;
      if (each.valueLength() >= 0) {
        int length = Writes.HEADER + each.keyLength() + each.valueLength();
        member = Member.of(run, each.keyAt() - Writes.HEADER, length);
        change.add(member);
      }
      Digested latest = new Digested(batch.get(written.size()), member);
      Digested before = unstored.put(new Blob(latest.write().key()), latest);
      Member replaced = before != null ? before.member() : stored(cipher, latest.write().key());
      if (replaced != null) {
        change.remove(replaced);
      }
      written.add(latest);
    }
    return new Batch(run, change, written);
  }

  /** A record as it was last sealed, whether or not that is saved yet. */
  public byte @Nullable [] lastSealed(byte[] key) {
    Digested last = unstored.get(new Blob(key));
    return last != null ? last.write().value() : store.get(key);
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
  @SuppressWarnings("ReferenceEquality") // A later write may have the same value.
  public void onStored(Batch batch) {
    for (Digested each : batch.written) {
      unstored.computeIfPresent(
          new Blob(each.write().key()), (_, last) -> last == each ? null : last);
    }
  }

  private @Nullable Member stored(RecordCipher cipher, byte[] key) {
    if (store instanceof Remembering memory && memory.memberOf(key) instanceof Member known) {
      return known;
    }
    byte[] value = store.get(key);
    return value == null ? null : Member.of(cipher.seal(new Write(key, value)));
  }
}
