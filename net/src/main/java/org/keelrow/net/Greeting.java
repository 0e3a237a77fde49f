package org.keelrow.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;

/**
 * What each end of a connection says first: the editions under which it can talk, and its release.
 * Its bytes are frozen, so that any two releases can tell each other which must upgrade. See
 * journal/rolling-upgrades.md.
 *
 * @param lowest the edition in force, as far as it knows and has it
 * @param highest its program's own edition
 */
public record Greeting(int lowest, int highest, String release) {
  private static final int MAGIC = 'K' << 24 | 'R' << 16;
  private static final int FORMAT = 4;
  private static final int RELEASE_BYTES = 16;
  private static final int BYTES = Integer.BYTES + 2 * Short.BYTES + RELEASE_BYTES;

  /** Up to 0.8.0, a greeting ended after its format. */
  private static final int FORMAT_OF_080 = 3;

  public static final Greeting OF_080 = new Greeting(1, 4, "0.8.0");
  private static final Greeting BEFORE_080 = new Greeting(1, 3, "0.7.0 or earlier");

  public static Greeting own() {
    return new Greeting(
        Math.min(EditionInForce.number(), Edition.LATEST), Edition.LATEST, Version.CURRENT);
  }

  /** Takes one from the start of these bytes. If they are too few, it gives null. */
  static @Nullable Greeting take(ByteBuffer in) throws ProtocolException {
    int format = in.getInt() ^ MAGIC;
    if (format < 1 || format > FORMAT) {
      throw new ProtocolException("the peer is not a Keelrow process");
    } else if (format < FORMAT) {
      return format == FORMAT_OF_080 ? OF_080 : BEFORE_080;
    } else if (in.remaining() < BYTES - Integer.BYTES) {
      return null;
    }
    int lowest = in.getChar();
    int highest = in.getChar();
    byte[] name = new byte[RELEASE_BYTES];
    in.get(name);
    if (lowest > highest || highest <= OF_080.highest) {
      throw new ProtocolException("the peer's greeting is malformed");
    }
    // It goes into logs and onto terminals.
    return new Greeting(lowest, highest, new String(name, US_ASCII).replaceAll("[^\\w.+-]", ""));
  }

  byte[] bytes() {
    return equals(OF_080)
        ? ByteBuffer.allocate(Integer.BYTES).putInt(MAGIC | FORMAT_OF_080).array()
        : ByteBuffer.allocate(BYTES)
            .putInt(MAGIC | FORMAT)
            .putChar((char) lowest)
            .putChar((char) highest)
            .put(Arrays.copyOf(release.getBytes(US_ASCII), RELEASE_BYTES))
            .array();
  }

  /** Whether its release changes what it sends only with the edition, as all since 0.9.0 do. */
  public boolean goesByEditions() {
    return highest > OF_080.highest;
  }

  boolean sharesAnEditionWith(Greeting other) {
    return goesByEditions()
        && other.goesByEditions()
        && Math.max(lowest, other.lowest) <= Math.min(highest, other.highest);
  }

  /** Why this process does not talk to that one. */
  String refusalOf(Greeting theirs) {
    return theirs.highest < highest
        ? "the peer runs release " + theirs.release + ", and must upgrade"
        : "the peer follows edition %d, so upgrade this process".formatted(theirs.lowest);
  }
}
