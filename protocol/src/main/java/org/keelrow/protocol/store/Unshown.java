package org.keelrow.protocol.store;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * The start of a record whose newest complete version keepers may not read yet. It gives them an
 * earlier answer. The whole record follows in its usual form, and so is sealed.
 *
 * @param shown what keepers defend meanwhile
 */
public record Unshown(@Nullable Answer shown) {
  /**
   * Reads it if the value has one, and leaves the reader at the record's usual form.
   *
   * @param contract the address, if the record is a contract's
   */
  public static @Nullable Unshown read(In value, @Nullable Hash contract) {
    if (!value.skips(Records.UNSHOWN)) {
      return null;
    }
    Unshown start = new Unshown(Records.answerOf(contract, value));
    var _ = value.flag(); // Releases up to 0.7.0 cleared it for marks, which they left sealed.
    return start;
  }

  /** The rank of a stored version that must be shown before it counts, or 0 if there is none. */
  public static long awaitedRank(byte[] key, byte[] value) {
    if (!Records.mayHoldAnswer(key) || value[0] != Records.UNSHOWN) {
      return 0;
    }
    return rankOf(heldAnswer(key, value));
  }

  /** The best answer in a party's own record, whether or not keepers can read it. */
  public static @Nullable Answer heldAnswer(byte[] key, byte[] value) {
    In in = new In(value);
    Hash contract = Records.contractOf(key);
    read(in, contract);
    return Records.answerOf(contract, in);
  }

  /** No answer ranks as the unsigned version 0. */
  public static long rankOf(@Nullable Answer answer) {
    return answer == null ? 0 : answer.rank();
  }

  /** The stored form of a record that starts with this. */
  public byte[] before(byte[] record) {
    Out answer =
        shown instanceof Answer.OnContract(var version)
            ? Records.beginContract(version)
            : Records.begin(shown);
    byte[] start = answer.flag(true).toBytes();
    return new Out(1 + start.length + record.length)
        .u8(Records.UNSHOWN)
        .raw(start)
        .raw(record)
        .toBytes();
  }
}
