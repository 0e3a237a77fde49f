package org.keelrow.protocol.store;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;

/**
 * A record of signed {@link Item.Notice}s, which keepers send if it is still there when they are
 * due.
 */
public final class Notices {
  private static final int MOST = 16;
  private static final int MOST_BYTES = 8192;

  private Notices() {}

  /** With none, the record's deletion. */
  public static Write write(int account, Hash subject, List<Tx> notices) {
    return new Write(
        Records.key(account, Records.Kind.NOTICES, subject),
        notices.isEmpty() ? null : Records.begin(null).list(notices).toBytes());
  }

  /** At a keeper, a seal follows them. A record that is malformed or too long has none. */
  public static List<Tx> in(byte[] value) {
    if (value.length > MOST_BYTES) {
      return List.of();
    }
    try {
      return read(new In(value)).stream().filter(Tx.class::isInstance).map(Tx.class::cast).toList();
    } catch (Malformed notARecord) {
      return List.of();
    }
  }

  public static List<Item.Notice> itemsIn(byte[] value) {
    return in(value).stream()
        .flatMap(tx -> tx.items().stream())
        .filter(Item.Notice.class::isInstance)
        .map(Item.Notice.class::cast)
        .toList();
  }

  /** Whether each of them names just these keepers. */
  public static boolean name(List<Item.Notice> notices, List<Hash> keepers) {
    return notices.stream().allMatch(notice -> notice.due().keepers().equals(keepers));
  }

  /** Those that the block after this height can take. */
  public static List<Tx> dueIn(byte[] value, long height) {
    return in(value).stream()
        .filter(
            tx ->
                tx.items().getFirst() instanceof Item.Notice notice
                    && notice.due().height() <= height + 1
                    && height < tx.expiry())
        .toList();
  }

  private static List<Submission> read(In in) {
    Records.answer(in);
    return in.list(MOST, Submission::read);
  }
}
