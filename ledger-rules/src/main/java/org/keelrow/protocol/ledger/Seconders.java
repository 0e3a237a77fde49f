package org.keelrow.protocol.ledger;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/**
 * Lets a notice in only once two of the keepers that it names have sent it, so that one which lies
 * can do nothing with a notice that was withdrawn. Each replica counts for itself, outside the log,
 * since keepers keep sending to them all.
 */
public final class Seconders {
  static final int MOST = 65_536;

  private final SequencedMap<Hash, Hash> firstSenders = new LinkedHashMap<>();

  /**
   * Passes whatever is not a notice. Any thread may call it.
   *
   * @param caller the fingerprint of the process that sent it
   */
  public void require(Checked checked, Hash caller) {
    if (checked instanceof Checked.Items tx
        && tx.items().getFirst() instanceof Item.Notice notice) {
      Refusal.INVALID.unless(tx.items().size() == 1, "a notice has a transaction to itself");
      Refusal.INVALID.unless(
          notice.due().keepers().contains(caller), "only a keeper that it names sends a notice");
      Refusal.NOT_READY.unless(
          !firstToSend(Hash.of(tx.encode()), caller).equals(caller),
          "no other keeper has sent this notice yet");
    }
  }

  private synchronized Hash firstToSend(Hash notice, Hash caller) {
    Hash first = firstSenders.getOrDefault(notice, caller);
    firstSenders.putLast(notice, first);
    if (firstSenders.size() > MOST) {
      firstSenders.pollFirstEntry();
    }
    return first;
  }
}
