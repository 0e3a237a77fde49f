package org.keelrow.node.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.store.Deltas.Change;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * The stored form of {@link Deltas}. Each entry of the log adds <em>pages</em> of them, and
 * rewrites a <em>table</em> that says which ones still hold. Both are ordinary sealed records, so
 * the digest covers them. One thread at a time.
 *
 * <p>A page ends with a checksum of each delta's base. Those have the form of one more delta, with
 * an empty key, which never holds. So 0.9.0, whose own pages lack them, steps over them.
 */
final class DeltaPages {
  /** Keepers reuse the room that small records leave, so a page ends once it has this much. */
  private static final int PAGE_BYTES = 4096;

  /** The table has a bit for each. */
  private static final int MOST_A_PAGE = 48;

  private static final int TABLE = 0;
  private static final byte[] NONE = {};

  /** A record of deltas. */
  static final class Page {
    private final int slot;
    private final long entry;

    /** Null where one no longer holds. */
    private final List<@Nullable Change> changes = new ArrayList<>();

    private long holding;

    private Page(int slot, long entry) {
      this.slot = slot;
      this.entry = entry;
    }

    private void add(Change change) {
      change.page = this;
      change.place = changes.size();
      holding |= 1L << changes.size();
      changes.add(change);
    }
  }

  /** A delta as a page has it. */
  private record Stored(Blob key, Blob delta, @Nullable Integer checksumOfBase) {
    /** Null if it was not made for this base. One with no checksum can only be seen not to fit. */
    byte @Nullable [] onto(byte[] base) {
      if (checksumOfBase != null) {
        return checksumOfBase == checksumOf(base) ? Delta.apply(base, delta.bytes()) : null;
      }
      try {
        byte[] value = Delta.apply(base, delta.bytes());
        return Records.haveTheSameAnswer(key.bytes(), base, value) ? value : null;
      } catch (Malformed beyondTheBase) {
        return null;
      }
    }
  }

  /** The oldest first. */
  private final SequencedSet<Page> pages = new LinkedHashSet<>();

  private final BitSet taken = new BitSet();

  /** The slots whose pages have ended in this entry. */
  private final BitSet ended = new BitSet();

  private long entries;

  /**
   * Reads the deltas that hold, and goes on from them.
   *
   * @param misfits gets the key of each that was made for another base. It changes nothing.
   */
  List<Change> restore(Store store, Consumer<Blob> misfits) {
    byte[] table = store.get(key(TABLE));
    if (table == null) {
      return List.of();
    }
    List<Change> found = new ArrayList<>();
    for (In rows = contentOf(table); !rows.isDone(); ) {
      Page page = open(rows.id());
      long holding = rows.count();
      for (Stored each : read(present(store, key(page.slot)))) {
        if ((holding >> page.changes.size() & 1) == 0) {
          page.changes.add(null);
          continue;
        }
        byte[] base = store.get(each.key.bytes());
        byte[] value = base == null ? null : each.onto(base);
        if (value == null) {
          misfits.accept(each.key);
          value = base;
        }
        found.add(new Change(each.key, requireNonNullElse(base, NONE), value, each.delta.bytes()));
        page.add(found.getLast());
      }
    }
    return found;
  }

  private static List<Stored> read(byte[] page) {
    List<Stored> all = new ArrayList<>();
    for (In in = contentOf(page); !in.isDone(); ) {
      Blob key = Blob.read(in, Records.MAX_KEY);
      Blob delta = Blob.read(in, 2 * Delta.LONGEST);
      if (key.size() > 0) {
        all.add(new Stored(key, delta, null));
      } else {
        ByteBuffer checksums = ByteBuffer.wrap(delta.bytes());
        all.replaceAll(each -> new Stored(each.key, each.delta, checksums.getInt()));
      }
    }
    return all;
  }

  private static int checksumOf(byte[] base) {
    CRC32C checksum = new CRC32C();
    checksum.update(base);
    return (int) checksum.getValue();
  }

  /** From the entry that is being made, this delta no longer holds. */
  void end(Change change) {
    Page page = requireNonNull(change.page);
    page.changes.set(change.place, null);
    page.holding &= ~(1L << change.place);
    if (page.holding == 0) {
      pages.remove(page);
      taken.clear(page.slot);
      ended.set(page.slot);
    }
  }

  /** About so many of those that have held for more than so many entries. */
  List<Change> olderThan(int age, int most) {
    List<Change> old = new ArrayList<>();
    for (Page page : pages) {
      if (entries - page.entry <= age || old.size() >= most) {
        break;
      }
      for (Change change : page.changes) {
        if (change != null) {
          old.add(change);
        }
      }
    }
    return old;
  }

  /** Ends an entry that adds these deltas, and gives its writes. */
  List<Write> endEntry(List<Change> added) {
    List<Write> writes = new ArrayList<>();
    for (int next = 0; next < added.size(); ) {
      Page page = open(taken.nextClearBit(TABLE + 1));
      Out out = Records.begin(null);
      while (next < added.size() && out.size() < PAGE_BYTES && page.changes.size() < MOST_A_PAGE) {
        Change change = added.get(next++);
        page.add(change);
        out.put(change.key).bytes(change.delta);
      }
      ByteBuffer checksums = ByteBuffer.allocate(page.changes.size() * Integer.BYTES);
      page.changes.forEach(change -> checksums.putInt(checksumOf(requireNonNull(change).base)));
      writes.add(new Write(key(page.slot), out.bytes(NONE).bytes(checksums.array()).toBytes()));
    }
    ended.andNot(taken);
    ended.stream().forEach(slot -> writes.add(new Write(key(slot), null)));
    ended.clear();
    Out table = Records.begin(null);
    pages.forEach(page -> table.count(page.slot).count(page.holding));
    writes.add(new Write(key(TABLE), pages.isEmpty() ? null : table.toBytes()));
    entries++;
    return writes;
  }

  private Page open(int slot) {
    Page page = new Page(slot, entries);
    pages.add(page);
    taken.set(slot);
    return page;
  }

  private static In contentOf(byte[] value) {
    In in = new In(value);
    Records.answer(in);
    return in;
  }

  private static byte[] present(Store store, byte[] key) {
    byte[] value = store.get(key);
    if (value == null) {
      throw new Malformed("the table of deltas needs record " + new Blob(key) + ", which is gone");
    }
    return value;
  }

  private static byte[] key(int slot) {
    return Records.key(Records.LOG_ACCOUNT, Records.Kind.DELTAS, slot);
  }
}
