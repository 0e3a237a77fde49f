package org.keelrow.protocol.doc;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** What everyone on a path signs. */
public sealed interface LeaseVersion extends Writable {
  /** CLOSED has no number and outranks every ACTIVE version. */
  long CLOSED_RANK = Long.MAX_VALUE;

  long rank();

  /** Whether it has an entry for each hub and a split within the total. */
  boolean fits(LeaseTerms terms);

  default Hash digest(Hash network, Hash lease) {
    return Domain.LEASE_VERSION.digest(network, out -> out.put(lease).put(this));
  }

  static LeaseVersion read(In in) {
    if (in.flag()) {
      return new Closed(in.cents(), in.count(), in.list(LeaseTerms.MAX_HUBS, In::cents));
    }
    return new Active(in.id(), in.count(), in.count(), in.list(LeaseTerms.MAX_HUBS, Loan::read));
  }

  /**
   * One hub's price for a term.
   *
   * @param accrued millionths of a cent earned before this term
   */
  record Loan(long accrued, long ratePpm) implements Writable {
    public static Loan read(In in) {
      return new Loan(in.upTo(Interest.MAX_FINE), in.upTo(Interest.MAX_RATE_PPM));
    }

    @Override
    public void write(Out out) {
      out.count(accrued).count(ratePpm);
    }
  }

  /** A term: each hub lends from height {@code from} to the deadline. */
  record Active(int number, long from, long deadline, List<Loan> loans) implements LeaseVersion {
    public Active {
      Malformed.unless(number > 0 && from <= deadline, "not a term");
    }

    @Override
    public long rank() {
      return number;
    }

    @Override
    public boolean fits(LeaseTerms terms) {
      return loans.size() == terms.hubs();
    }

    /**
     * Millionths of a cent that a hub has earned by a height; nothing accrues past the deadline.
     */
    public long fineBy(int hub, long height, long total, long blockMs) {
      Loan loan = loans.get(hub);
      long blocks = Math.clamp(height, from, deadline) - from;
      return Math.min(
          Interest.MAX_FINE, loan.accrued + Interest.fine(total, loan.ratePpm, blocks, blockMs));
    }

    /** The cents that each hub has earned by a height. */
    public List<Long> earnedBy(long height, long total, long blockMs) {
      List<Long> cents = new ArrayList<>(loans.size());
      for (int hub = 0; hub < loans.size(); hub++) {
        cents.add(fineBy(hub, height, total, blockMs) / Interest.FINE_PER_CENT);
      }
      return cents;
    }

    /** The verdict if this version stands over a hand-off from a hop at a height. */
    public Verdict handedOff(int hop, long height, long total, long blockMs) {
      return new Verdict.HandedOff(hop, earnedBy(height, total, blockMs));
    }

    @Override
    public void write(Out out) {
      out.flag(false).count(number).count(from).count(deadline).list(loans);
    }
  }

  /** The end: the final split, and each hub's interest in cents up to the height {@code asOf}. */
  record Closed(long leftShare, long asOf, List<Long> interest) implements LeaseVersion {
    @Override
    public long rank() {
      return CLOSED_RANK;
    }

    @Override
    public boolean fits(LeaseTerms terms) {
      return interest.size() == terms.hubs() && leftShare <= terms.total();
    }

    public Verdict verdict() {
      return new Verdict.Closed(leftShare, interest);
    }

    @Override
    public void write(Out out) {
      out.flag(true).count(leftShare).count(asOf).counts(interest);
    }
  }
}
