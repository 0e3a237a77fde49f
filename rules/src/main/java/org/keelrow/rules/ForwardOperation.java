package org.keelrow.rules;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;

/** An update to a freight forward. Prices are in cents a lot. */
public sealed interface ForwardOperation extends Writable {
  static ForwardOperation of(Blob operation) {
    return In.decode(operation.bytes(), ForwardOperation::read);
  }

  static ForwardOperation read(In in) {
    return switch (in.u8()) {
      case 0 -> new Mark(in.cents());
      case 1 -> new Unwind(in.count(), in.cents());
      case 2 -> new Collateral(in.cents(), in.cents());
      default -> throw new Malformed("unknown operation on a forward");
    };
  }

  default Blob toBlob() {
    return new Blob(encode());
  }

  default String describe(LotUnit unit) {
    return switch (this) {
      case Mark mark -> "mark at " + unit.quote(mark.price());
      case Unwind unwind ->
          "unwind " + unit.size(unwind.lots()) + " of the lots at " + unit.quote(unwind.price());
      case Collateral next ->
          "set the buyer's collateral to %s and the seller's to %s"
              .formatted(Amounts.dollars(next.buyer()), Amounts.dollars(next.seller()));
    };
  }

  /** A mark to market, which moves no cash. */
  record Mark(long price) implements ForwardOperation {
    public Mark {
      Limits.checkPrice(price, 1);
    }

    @Override
    public void write(Out out) {
      out.u8(0).count(price);
    }
  }

  /** Settles some of the lots, with their share of both collaterals, at an agreed price. */
  record Unwind(long lots, long price) implements ForwardOperation {
    public Unwind {
      Refusal.INVALID.unless(lots > 0, "an unwind is of at least one lot");
      Limits.checkPrice(price, lots);
    }

    @Override
    public void write(Out out) {
      out.u8(1).count(lots).count(price);
    }
  }

  /** Sets the collateral behind the lots that are left. */
  record Collateral(long buyer, long seller) implements ForwardOperation {
    public Collateral {
      Limits.checkStakes(buyer, seller);
    }

    @Override
    public void write(Out out) {
      out.u8(2).count(buyer).count(seller);
    }
  }
}
