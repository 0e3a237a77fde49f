package org.keelrow.rules;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.LeasePayment;

/**
 * An order, as it is carried out at one curve.
 *
 * @param since the height of that curve's seal
 * @param stakes null if they stay as they are
 */
public record PortfolioOperation(
    PortfolioOrder order, long since, @Nullable Amounts stakes, @Nullable LeasePayment payment)
    implements Writable {

  public static PortfolioOperation of(Blob operation) {
    return In.decode(
        operation.bytes(),
        in ->
            new PortfolioOperation(
                PortfolioOrder.read(in),
                in.upTo(PortfolioTerms.LAST_HEIGHT),
                in.maybe(Amounts::read),
                LeasePayment.read(in)));
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  String describe(PortfolioTerms terms) {
    List<String> parts = new ArrayList<>();
    if (order.trade() != null) {
      parts.add(order.trade().describe(terms));
    }
    if (order.kind() == PortfolioOrder.Kind.WAIVING) {
      parts.add("waive the margin until the next curve");
    }
    if (payment != null) {
      parts.add(
          "pay %s to the %s end"
              .formatted(
                  Amounts.dollars(Math.abs(payment.gain())),
                  payment.gain() > 0 ? "first" : "second"));
    }
    if (stakes != null) {
      parts.add(
          "set the stakes to %s and %s"
              .formatted(Amounts.dollars(stakes.first()), Amounts.dollars(stakes.second())));
    }
    return parts.isEmpty() ? "go on at the latest curve" : String.join(", and ", parts);
  }

  @Override
  public void write(Out out) {
    out.put(order).count(since).maybe(stakes);
    LeasePayment.write(payment, out);
  }
}
