package org.keelrow.keeper.seal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Says from which position an epoch went on. The epoch's first entry writes it as a record whose
 * key keepers can read, so every copy of the records shows, under its seal, which log it is of.
 */
public record Junction(Position from, long epoch) {
  private static final byte FORMAT = 1;

  /** The value of one whose start went on without saves that may have been confirmed. */
  private static final byte[] AFTER_A_LOSS = {FORMAT, 1};

  /** In place of a record's kind. */
  private static final byte KIND = 0x7E;

  private static final byte[] PREFIX =
      ByteBuffer.allocate(Integer.BYTES + 1).putInt(Records.LOG_ACCOUNT).put(KIND).array();
  private static final int KEY_BYTES = PREFIX.length + 3 * Long.BYTES;

  /** What the keys of all junctions start with. */
  public static byte[] prefix() {
    return PREFIX.clone();
  }

  /** Null if this is the key of another record. */
  public static @Nullable Junction of(byte[] key) {
    if (key.length != KEY_BYTES
        || !Arrays.equals(key, 0, PREFIX.length, PREFIX, 0, PREFIX.length)) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(key).position(PREFIX.length);
    return new Junction(new Position(in.getLong(), in.getLong()), in.getLong());
  }

  /** The last epoch of these records that began by giving up saves, or 0. */
  public static long lastLossIn(Store records) {
    LongAccumulator last = new LongAccumulator(Math::max, 0);
    records.scan(
        prefix(),
        prefix(),
        (key, value) -> {
          if (Arrays.equals(value, AFTER_A_LOSS) && of(key) instanceof Junction junction) {
            last.accumulate(junction.epoch);
          }
          return true;
        });
    return last.get();
  }

  public Write write(boolean afterALoss) {
    ByteBuffer key = ByteBuffer.allocate(KEY_BYTES).put(PREFIX);
    return new Write(
        key.putLong(from.epoch()).putLong(from.seq()).putLong(epoch).array(),
        afterALoss ? AFTER_A_LOSS.clone() : new byte[] {FORMAT});
  }

  /** Whether it shows that its log lacks this position. */
  public boolean passesBy(Position position) {
    return position.isAfter(from) && position.epoch() < epoch;
  }

  /** Whether it shows that its log holds this position. */
  public boolean follows(Position position) {
    return position.epoch() == from.epoch() && !position.isAfter(from);
  }
}
