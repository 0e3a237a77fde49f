package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Domain;

/**
 * A signed transaction. Its items are judged one by one, and all are of one class.
 *
 * @param expiry the last height at which the ledger takes it
 */
public record Tx(int sender, long expiry, List<Item> items, Signature signature)
    implements Submission {
  static final int TAG = 1;

  /** The most bytes of a transaction that are not its items. */
  public static final int OVERHEAD = 20 + Signature.BYTES;

  public Tx {
    Malformed.unless(!items.isEmpty(), "a transaction has no items");
    for (Item item : items) {
      Malformed.unless(item.getClass() == items.getFirst().getClass(), "items of mixed kinds");
    }
  }

  static Tx readBody(In in) {
    return new Tx(
        in.id(), in.count(), in.list(Params.MAX_TX_BYTES, Item::read), Signature.read(in));
  }

  public static Tx sign(Hash network, int sender, Signer key, long expiry, List<Item> items) {
    return new Tx(sender, expiry, items, key.sign(digest(network, sender, expiry, items)));
  }

  /** Signs items of one class into as few transactions as the limits allow. */
  public static List<Tx> pack(
      Network network, int sender, Signer key, long expiry, List<? extends Item> items) {
    List<Tx> packed = new ArrayList<>();
    List<Item> next = new ArrayList<>();
    int bytes = OVERHEAD;
    for (Item item : items) {
      int size = item.encode().length;
      if (next.size() == network.params().itemsPerTx() || bytes + size > Params.MAX_TX_BYTES) {
        packed.add(sign(network.id(), sender, key, expiry, next));
        next = new ArrayList<>();
        bytes = OVERHEAD;
      }
      next.add(item);
      bytes += size;
    }
    if (!next.isEmpty()) {
      packed.add(sign(network.id(), sender, key, expiry, next));
    }
    return packed;
  }

  public Hash digest(Hash network) {
    return digest(network, sender, expiry, items);
  }

  private static Hash digest(Hash network, int sender, long expiry, List<Item> items) {
    return Domain.TRANSACTION.digest(network, out -> out.count(sender).count(expiry).list(items));
  }

  @Override
  public void write(Out out) {
    out.u8(TAG).count(sender).count(expiry).list(items).put(signature);
  }
}
