package org.keelrow.ledger.archive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request.AskPostings.After;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.rules.Refusal;

/** Makes one page of accounts' postings, by following each one's list back through the stream. */
final class PostingsReader {
  /** On a cold disk, or through other replicas, a page ends before its client gives up. */
  private static final Duration LONGEST = Duration.ofSeconds(1);

  private final Copies copies;
  private final Retention retention;
  private final Function<After, List<Blob>> beforeArchive;
  private final long startedNanos = System.nanoTime();
  private long bytes;

  /**
   * @param beforeArchive gives the postings of the blocks before the archive's first, oldest first
   */
  PostingsReader(Copies copies, Retention retention, Function<After, List<Blob>> beforeArchive) {
    this.copies = copies;
    this.retention = retention;
    this.beforeArchive = beforeArchive;
  }

  /** Each account's list is read from the cursor at its position. */
  PostingsPage read(List<After> accounts, List<Cursor> cursors) {
    List<List<Blob>> found = new ArrayList<>();
    Cursor rest = null;
    for (int i = 0; i < accounts.size() && !isFull(); i++) {
      List<Blob> own = new ArrayList<>();
      try {
        rest = follow(accounts.get(i), cursors.get(i), own);
      } catch (Copies.Missing missing) {
        Refusal.NOT_READY.unless(i > 0, String.valueOf(missing.getMessage()));
        break;
      }
      found.add(own);
      if (rest != null) {
        break;
      }
    }
    return new PostingsPage(found, rest);
  }

  /** Returns where the list goes on, unless it has come to its end. */
  private @Nullable Cursor follow(After wanted, Cursor newest, List<Blob> found)
      throws Copies.Missing {
    Cursor at = newest;
    while (at.height() > wanted.height()) {
      if (isFull()) {
        return at;
      }
      Archived.Posted posted;
      try {
        posted = postedAt(at.offset());
      } catch (Copies.Missing forNow) {
        if (found.isEmpty()) {
          throw forNow;
        }
        return at;
      }
      if (posted == null || posted.posting().size() == 0) {
        add(found, new Blob(Posting.gap(at.height()).encode()));
        return null;
      }
      Malformed.unless(posted.previous().height() < at.height(), "not the cursor of a posting");
      add(found, posted.posting());
      at = posted.previous();
    }
    beforeArchive.apply(wanted).reversed().forEach(posting -> add(found, posting));
    return null;
  }

  /** Null if it is gone for good. */
  private Archived.@Nullable Posted postedAt(long offset) throws Copies.Missing {
    try {
      byte[] record = copies.read(offset, 1).getFirst().bytes();
      if (In.decode(record, Archived::read) instanceof Archived.Posted posted) {
        return posted;
      }
      throw new Malformed("not the cursor of a posting");
    } catch (Copies.Missing missing) {
      if (missing.everywhere || retention.hasExpired(offset)) {
        return null;
      }
      throw missing;
    }
  }

  private void add(List<Blob> found, Blob posting) {
    found.add(posting);
    bytes += posting.size();
  }

  private boolean isFull() {
    return bytes >= Copies.PAGE_BYTES
        || (bytes > 0 && System.nanoTime() - startedNanos > LONGEST.toNanos());
  }
}
