package org.keelrow.sim;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Archive;

/** What a test has packed of a party's records, other than events. */
final class HeapArchive implements Archive {
  final Disk records = new Disk();
  boolean hasArrived = true;

  @Override
  public boolean hasAllRecords() {
    return hasArrived;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return hasArrived ? records.get(key) : null;
  }
}
