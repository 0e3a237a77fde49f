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

  /** Short hand-offs are always {@linkplain PackedHandOffs packed}. */
  static final int PACKED_TAG = 5;

  /** The most bytes of a transaction that are not its items. */
  public static final int OVERHEAD = 20 + Signature.BYTES;

  public Tx {
    Malformed.unless(!items.isEmpty(), "a transaction has no items");
    for (Item item : items) {
      Malformed.unless(item.getClass() == items.getFirst().getClass(), "items of mixed kinds");
    }
  }

  static Tx readBody(In in) {
    var tx =
        new Tx(in.id(), in.count(), in.list(Params.MAX_TX_BYTES, Item::read), Signature.read(in));
    Malformed.unless(!tx.isPacked(), "short hand-offs that are not packed");
    return tx;
  }

  static Tx readPacked(In in) {
    return new Tx(in.id(), in.count(), PackedHandOffs.read(in), Signature.read(in));
  }

  public static Tx sign(Hash network, int sender, Signer key, long expiry, List<Item> items) {
    return new Tx(sender, expiry, items, key.sign(digest(network, sender, expiry, items)));
  }

  /** Signs items of one class into as few transactions as the limits allow. */
  public static List<Tx> pack(
      Network network, int sender, Signer key, long expiry, List<? extends Item> items) {
    List<Tx> packed = new ArrayList<>();
    for (int from = 0; from < items.size(); ) {
      int to = from + fitting(items.subList(from, items.size()), network.params());
      packed.add(sign(network.id(), sender, key, expiry, List.copyOf(items.subList(from, to))));
      from = to;
    }
    return packed;
  }

  /** How many of the first items fit one transaction, and at least one. */
  private static int fitting(List<? extends Item> items, Params params) {
    var handOffs = new PackedHandOffs();
    int bytes = OVERHEAD;
    int most = Math.min(items.size(), params.itemsPerTx());
    for (int count = 0; count < most; count++) {
      if (items.get(count) instanceof Item.ShortHandOff handOff) {
        handOffs.add(handOff);
      } else {
        bytes += items.get(count).encode().length;
      }
      if (bytes + handOffs.bytes() > Params.MAX_TX_BYTES) {
        return Math.max(1, count);
      }
    }
    return most;
  }

  private boolean isPacked() {
    return items.getFirst() instanceof Item.ShortHandOff;
  }

  public Hash digest(Hash network) {
    return digest(network, sender, expiry, items);
  }

  private static Hash digest(Hash network, int sender, long expiry, List<Item> items) {
    return Domain.TRANSACTION.digest(network, out -> out.count(sender).count(expiry).list(items));
  }

  @Override
  public void write(Out out) {
    out.u8(isPacked() ? PACKED_TAG : TAG).count(sender).count(expiry);
    if (isPacked()) {
      PackedHandOffs.write(items, out);
    } else {
      out.list(items);
    }
    out.put(signature);
  }
}
