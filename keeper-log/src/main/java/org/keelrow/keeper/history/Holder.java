package org.keelrow.keeper.history;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A place that holds one log's segments. Every call blocks, and another machine's may lie. */
public interface Holder {
  Set<SegmentName> names() throws IOException;

  /** Null if it lacks that part of the segment. */
  byte @Nullable [] read(SegmentName name, int offset, int length) throws IOException;

  /** Returns once a power cut cannot undo it. */
  void put(long number, byte[] segment) throws IOException;

  /** Null unless it has just the bytes that the name stands for. */
  default byte @Nullable [] readChecked(SegmentName name) throws IOException {
    byte[] bytes = read(name, 0, name.size());
    return bytes != null && name.names(bytes) ? bytes : null;
  }

  /** This machine's disk. */
  interface Local extends Holder {
    void delete(SegmentName name) throws IOException;

    /** It no longer counts as held. It stays until it is replaced, since it may be the last. */
    void noteDamaged(SegmentName name);
  }
}
