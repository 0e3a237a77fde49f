package org.keelrow.node.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Digested;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;

/** The last write of each key. One thread at a time may add, and any may read. */
final class RecentWrites {
  private static final int CHAINS = 1 << 13;
  private static final long ENTRY_OVERHEAD_BYTES = 224;

  private static final class Entry {
    final @Nullable Entry next;
    volatile Digested last;

    Entry(Digested last, @Nullable Entry next) {
      this.last = last;
      this.next = next;
    }
  }

  private final Map<Blob, Entry> byKey;

  /** By account, so that a scan looks through little more than its own party's writes. */
  private final AtomicReferenceArray<@Nullable Entry> chains = new AtomicReferenceArray<>(CHAINS);

  private final AtomicLong bytes = new AtomicLong();

  RecentWrites(int expected) {
    byKey = new ConcurrentHashMap<>(expected);
  }

  void add(List<Digested> writes) {
    long grown = 0;
    for (Digested each : writes) {
      Blob key = new Blob(each.write().key());
      Entry entry = byKey.get(key);
      if (entry == null) {
        int chain = chainOf(key.bytes());
        entry = new Entry(each, chains.get(chain));
        byKey.put(key, entry);
        chains.set(chain, entry);
      } else {
        grown -= size(entry.last);
        entry.last = each;
      }
      grown += size(each);
    }
    bytes.addAndGet(grown);
  }

  @Nullable Digested find(Blob key) {
    Entry entry = byKey.get(key);
    return entry == null ? null : entry.last;
  }

  /** Visits all whose keys start with the prefix, and maybe others. */
  void visit(byte[] prefix, Consumer<Digested> visitor) {
    if (prefix.length < Integer.BYTES) {
      byKey.values().forEach(entry -> visitor.accept(entry.last));
    } else {
      visit(chainOf(prefix), visitor);
    }
  }

  /** They come nearly in the order of their accounts, and so are quick to sort. */
  List<Digested> all() {
    List<Digested> all = new ArrayList<>(byKey.size());
    Consumer<Digested> add = all::add;
    for (int chain = 0; chain < CHAINS; chain++) {
      visit(chain, add);
    }
    return all;
  }

  int count() {
    return byKey.size();
  }

  long bytes() {
    return bytes.get();
  }

  private void visit(int chain, Consumer<Digested> visitor) {
    for (Entry entry = chains.get(chain); entry != null; entry = entry.next) {
      visitor.accept(entry.last);
    }
  }

  private static int chainOf(byte[] key) {
    return Records.account(key) & (CHAINS - 1);
  }

  private static long size(Digested each) {
    byte[] value = each.write().value();
    return ENTRY_OVERHEAD_BYTES + (value == null ? 0 : value.length);
  }
}
