package org.keelrow.node;

import java.util.Arrays;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * The record by which a serving copy tells its standby that it hears no other node. Only the
 * standby can tell whether the others are down, or that copy is cut off.
 */
final class Isolation {
  private static final byte[] KEY = Records.prefix(Records.LOG_ACCOUNT, Records.Kind.BOOKMARK);

  private Isolation() {}

  static Write note(long epoch, boolean isAlone) {
    return new Write(KEY, isAlone ? valueFor(epoch) : null);
  }

  static boolean isNoted(Store store, long epoch) {
    return Arrays.equals(store.get(KEY), valueFor(epoch));
  }

  private static byte[] valueFor(long epoch) {
    return Records.begin(null).i64(epoch).toBytes();
  }
}
