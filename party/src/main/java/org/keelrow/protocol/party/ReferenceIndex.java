package org.keelrow.protocol.party;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.contract.ContractRecord;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Tells where a party's contracts with some reference may be, in eight bytes of heap for each. A
 * party's book is read when it is first searched. Any thread may use it.
 */
public final class ReferenceIndex {
  /** An entry has these bits of an address, and below them the hash of its reference. */
  private static final long START = -1L << Integer.SIZE;

  private static final class Book {
    /** Guarded by itself. */
    final LongArrayList entries = new LongArrayList();

    /** Guarded by the book. */
    boolean read;
  }

  private final Map<Integer, Book> books = new HashMap<>();

  /**
   * It must be given every write.
   *
   * @param store makes them readable, so that no first search comes in between
   */
  public synchronized void onWrites(List<Write> writes, Runnable store) {
    if (!books.isEmpty()) {
      writes.forEach(this::note);
    }
    store.run();
  }

  /** Whether the address has this start, as {@link #startsOf} gives it. */
  static boolean hasStart(Hash address, Hash start) {
    return (address.w0() & START) == start.w0();
  }

  /** The lowest address of each narrow range that may hold such a contract, in order. */
  List<Hash> startsOf(String reference, int account, Views views) {
    Book book = bookOf(account);
    synchronized (book) {
      if (!book.read) {
        LongArrayList stored = new LongArrayList();
        views.contracts(
            Hash.ZERO,
            view ->
                view.reference().isEmpty() || stored.add(entry(view.address(), view.reference())));
        synchronized (book.entries) {
          book.entries.addAll(stored);
        }
        book.read = true;
      }
    }
    int wanted = (int) entry(Hash.ZERO, reference);
    synchronized (book.entries) {
      return book.entries
          .longStream()
          .filter(entry -> (int) entry == wanted)
          .distinct()
          .mapToObj(entry -> new Hash(entry & START, 0, 0, 0))
          .sorted()
          .toList();
    }
  }

  private synchronized Book bookOf(int account) {
    return books.computeIfAbsent(account, _ -> new Book());
  }

  private void note(Write write) {
    byte[] key = write.key();
    if (key[Integer.BYTES] == Records.Kind.TERMS.ordinal()
        && write.value() instanceof byte[] terms
        && books.get(Records.account(key)) instanceof Book book) {
      String reference = ContractRecord.referenceIn(terms);
      if (!reference.isEmpty()) {
        synchronized (book.entries) {
          book.entries.add(entry(Records.address(key), reference));
        }
      }
    }
  }

  private static long entry(Hash address, String reference) {
    return (address.w0() & START) | Integer.toUnsignedLong(Labels.key(reference).hashCode());
  }
}
