package org.keelrow.keeper.disk;

import org.keelrow.protocol.store.Records.Kind;

/**
 * The part of the database that holds a record. Records that are rewritten often are kept apart
 * from the rest, so that merging them leaves the rest alone. Each half is split in four, so that a
 * merge needs little spare disk. Channels and notices are few and rewritten most of all, so they
 * have one more. Stored folders depend on this mapping.
 */
final class Family {
  private static final int PARTS = 4;
  static final int CHANNELS = 2 * PARTS;
  static final int COUNT = CHANNELS + 1;

  private Family() {}

  /** The family of the record key at this place. */
  static int of(byte[] bytes, int keyAt, int keyLength) {
    int kind = bytes[keyAt + Integer.BYTES];
    if (kind == Kind.CHANNEL.ordinal() || kind == Kind.NOTICES.ordinal()) {
      return CHANNELS;
    }
    boolean busy = kind == Kind.CONTRACT.ordinal() || kind == Kind.PARTY.ordinal();
    return (busy ? 0 : PARTS) + (bytes[keyAt + keyLength - 1] & (PARTS - 1));
  }

  static boolean isBusy(int family) {
    return family < PARTS || family == CHANNELS;
  }

  static String name(int family) {
    return family == CHANNELS ? "channels" : (isBusy(family) ? "busy-" : "quiet-") + family % PARTS;
  }
}
