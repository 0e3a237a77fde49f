package org.keelrow.ledger.wire;

import java.util.function.Function;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * The frames on a replica's port. Each starts with the format and the number that the caller gave
 * its request. A request goes on with the network's id; a reply with a refusal or a result.
 */
public final class Frames {
  public static final int FORMAT = 1;

  /** The longest frame between replicas. */
  public static final int MAX_BYTES = 8 << 20;

  /** The longest request from a client. */
  public static final int MAX_CLIENT_BYTES = 1 << 20;

  /**
   * The id of an empty frame by which a leader asks a follower of blocks to use another replica.
   */
  public static final long MOVE_ON = Integer.MAX_VALUE;

  /** The same, by which a small network's replica lets it stay connected to all of them. */
  public static final long ROOM_TO_SPARE = MOVE_ON - 1;

  /** The id of a frame with the number of the edition in force. It comes before its first block. */
  public static final long EDITION = MOVE_ON - 2;

  private static final int MAX_DETAIL_CHARS = 500;

  private Frames() {}

  public static byte[] request(long id, Hash network, Request request) {
    return start(id).put(network).put(request).toBytes();
  }

  public static byte[] reply(long id, Writable result) {
    return start(id).flag(true).put(result).toBytes();
  }

  public static byte[] refusal(long id, Refused why) {
    Out out = start(id).flag(false);
    writeRefusal(out, why);
    return out.toBytes();
  }

  /** Reads the start of any frame. */
  public static long readId(In in) {
    return in.format(FORMAT).count();
  }

  /** Reads the rest of a request. */
  public static Request readRequest(In in, Hash network) {
    Refusal.INVALID.unless(Hash.read(in).equals(network), "this ledger has another genesis");
    return in.rest(Request::read);
  }

  /** Reads the rest of a reply, or throws the {@link Refused} that it holds. */
  public static <T> T readResult(In in, Function<In, T> reader) {
    if (!in.flag()) {
      throw readRefusal(in);
    }
    return in.rest(reader);
  }

  public static void writeRefusal(Out out, Refused why) {
    String detail = why.detail();
    out.choice(why.code()).text(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)));
  }

  public static Refused readRefusal(In in) {
    return Refusal.read(in).because(in.text(3 * MAX_DETAIL_CHARS));
  }

  private static Out start(long id) {
    return new Out().u8(FORMAT).count(id);
  }
}
