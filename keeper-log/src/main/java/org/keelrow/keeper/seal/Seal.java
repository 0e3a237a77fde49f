package org.keelrow.keeper.seal;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/**
 * A node's signed word on an entry and on all its records after it. It is the last write of each
 * entry, so a keeper stores the latest like any record, and it is the first write of a full copy.
 *
 * @param saved the last entry up to this one that the node knew to be saved
 * @param origin the epoch that began this log, or 0 if it began before sealing
 * @param writes the hash of the entry's other writes; zero in a copy that the node made itself
 * @param members the keepers that vote from this entry on
 */
public record Seal(
    Position previous,
    long epoch,
    long saved,
    long origin,
    Hash writes,
    StateDigest.Total state,
    Membership members,
    Blob signature) {
  /** Format 1 names no keepers. */
  private static final int FORMAT = 2;

  private static final byte[] KEY = {-1, -1, -1, -1, -1};

  /** No account is negative, so no record has this key. */
  public static byte[] key() {
    return KEY.clone();
  }

  public static boolean isKey(byte[] key) {
    return Arrays.equals(key, KEY);
  }

  /** Reads a seal, unchecked, or throws {@link Malformed}. */
  static Seal of(Write write) {
    byte[] value = write.value();
    if (value == null || !isKey(write.key())) {
      throw new Malformed("a seal is missing");
    }
    return decode(value);
  }

  public static Seal decode(byte[] value) {
    return In.decode(value, Seal::read);
  }

  /** The keepers that an entry's seal names, unchecked. */
  public static Membership membersIn(Entry entry) {
    return in(entry) instanceof Seal seal ? seal.members : Membership.NONE;
  }

  /** An entry's seal, unchecked. */
  public static @Nullable Seal in(Entry entry) {
    try {
      Writes writes = new Writes(entry.writes());
      while (writes.next()) {
        if (writes.account() < 0) {
          return of(new Write(writes.key(), writes.value()));
        }
      }
      return null;
    } catch (Malformed notASeal) {
      return null;
    }
  }

  private static Seal read(In in) {
    int format = in.formatUpTo(FORMAT);
    Seal seal =
        new Seal(
            Packet.readPosition(in),
            in.count(),
            in.count(),
            in.count(),
            Hash.read(in),
            StateDigest.Total.read(in),
            format == FORMAT ? Membership.read(in) : Membership.NONE,
            Blob.read(in, Signatures.MAX_BYTES));
    Malformed.unless(seal.members.isNone() == (format < FORMAT), "a seal's list is empty");
    return seal;
  }

  /**
   * Whether a stored value is a seal of this state at this position. Who signed it is not asked.
   */
  public static boolean names(byte @Nullable [] value, Position position, StateDigest state) {
    try {
      Seal seal = of(new Write(KEY, value));
      return seal.position().equals(position) && seal.state().equals(state.total());
    } catch (Malformed notASeal) {
      return false;
    }
  }

  public Position position() {
    return new Position(epoch, previous.seq() + 1);
  }

  public byte[] encode() {
    return putBody(new Out()).put(signature).toBytes();
  }

  /** What the signature covers. */
  byte[] body() {
    return putBody(new Out()).toBytes();
  }

  Write signedWith(Blob made) {
    return new Write(key(), putBody(new Out()).put(made).toBytes());
  }

  private Out putBody(Out out) {
    Packet.put(out.u8(members.isNone() ? 1 : FORMAT), previous).count(epoch).count(saved);
    out.count(origin).put(writes).put(state);
    return members.isNone() ? out : out.put(members);
  }
}
