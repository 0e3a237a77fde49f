package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What the ledger holds of the issuers' business, for one account.
 *
 * @param redemptions the open ones that it asked for, and the oldest that it may sign for
 * @param redemptionsOpen how many of those there are in all
 * @param endorsements those of the issuers that it is, or signs for
 * @param carriedOut the orders that have used a bank reference that was asked about
 */
public record IssuerBook(
    List<Issuer> issuers,
    List<Turnover> turnovers,
    List<Redemption> redemptions,
    int redemptionsOpen,
    List<Endorsement> endorsements,
    List<CarriedOut> carriedOut)
    implements Writable {
  public static final int MOST_REDEMPTIONS = 1000;

  /** All that an issuer has ever issued and redeemed. */
  public record Turnover(int issuer, long issued, long redeemed) implements Writable {
    public static Turnover read(In in) {
      return new Turnover(in.id(), in.count(), in.count());
    }

    @Override
    public void write(Out out) {
      out.count(issuer).count(issued).count(redeemed);
    }
  }

  /** Money that is held for an issuer's answer, until the end of a block. */
  public record Redemption(Payment asked, long returnsAt) implements Writable {
    public static Redemption read(In in) {
      return new Redemption(Payment.read(in), in.count());
    }

    @Override
    public void write(Out out) {
      out.put(asked).count(returnsAt);
    }
  }

  /** One signer's signature on an order that has too few, until the end of a block. */
  public record Endorsement(int signer, IssuerOrder order, long lapsesAt) implements Writable {
    public static Endorsement read(In in) {
      return new Endorsement(in.id(), IssuerOrder.read(in), in.count());
    }

    @Override
    public void write(Out out) {
      out.count(signer).put(order).count(lapsesAt);
    }
  }

  /** An order that has used up its bank reference. */
  public record CarriedOut(IssuerOrder order, long height) implements Writable {
    public static CarriedOut read(In in) {
      return new CarriedOut(IssuerOrder.read(in), in.count());
    }

    @Override
    public void write(Out out) {
      out.put(order).count(height);
    }
  }

  public static IssuerBook read(In in) {
    return new IssuerBook(
        in.list(Issuer.MAX_COUNT, Issuer::read),
        in.list(Issuer.MAX_COUNT, Turnover::read),
        in.list(MOST_REDEMPTIONS, Redemption::read),
        in.id(),
        in.list(Integer.MAX_VALUE, Endorsement::read),
        in.list(Issuer.MAX_COUNT, CarriedOut::read));
  }

  @Override
  public void write(Out out) {
    out.list(issuers).list(turnovers).list(redemptions).count(redemptionsOpen);
    out.list(endorsements).list(carriedOut);
  }
}
