package org.keelrow.protocol.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * A submission that {@link Ledger#check} has passed, with all its signatures. Replicas take it on
 * trust, as they do a {@link Checked}, but anyone can {@linkplain Ledger#audit check it again}.
 */
public sealed interface Admitted extends Writable {
  int FORMAT = 1;

  /** Pairs a submission with what {@link Ledger#check} left of it. */
  static Admitted of(Submission submission, Checked left) {
    return switch (left) {
      case Checked.Items kept -> Transaction.of((Tx) submission, kept.items());
      case Checked.Defence defence -> new Defence(defence);
    };
  }

  static Admitted read(In in) {
    return switch (Submission.read(in.format(FORMAT))) {
      case Tx tx -> new Transaction(tx, Blob.read(in, Params.MAX_TX_BYTES));
      case Answer answer -> new Defence(new Checked.Defence(answer, in.id()));
    };
  }

  /** What is given to {@link Ledger#offer}. */
  Checked checked();

  /**
   * A whole transaction, since its sender's signature covers the items that were dropped too.
   *
   * @param dropped their positions, as the bytes of a {@link BitSet}
   */
  record Transaction(Tx tx, Blob dropped) implements Admitted {
    private static Transaction of(Tx tx, List<Item> kept) {
      var dropped = new BitSet();
      int next = 0;
      for (int position = 0; position < tx.items().size(); position++) {
        if (next < kept.size() && kept.get(next).equals(tx.items().get(position))) {
          next++;
        } else {
          dropped.set(position);
        }
      }
      return new Transaction(tx, new Blob(dropped.toByteArray()));
    }

    @Override
    public Checked.Items checked() {
      BitSet positions = BitSet.valueOf(dropped.bytes());
      return new Checked.Items(
          tx.sender(),
          tx.expiry(),
          IntStream.range(0, tx.items().size())
              .filter(position -> !positions.get(position))
              .mapToObj(tx.items()::get)
              .toList());
    }

    @Override
    public void write(Out out) {
      out.u8(FORMAT).put(tx).put(dropped);
    }
  }

  /** An answer, which keeps its signatures when it is checked. */
  record Defence(Checked.Defence checked) implements Admitted {
    @Override
    public void write(Out out) {
      out.u8(FORMAT).put(checked.answer()).count(checked.remover());
    }
  }
}
