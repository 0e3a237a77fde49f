package org.keelrow.protocol.doc;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** What everyone on a path signs. */
public sealed interface LeaseVersion extends Writable {
  /** CLOSED has no number and outranks every ACTIVE version. */
  long CLOSED_RANK = Long.MAX_VALUE;

  /** The greatest deadline of a mandated term, which keeps its rank within a long. */
  long MAX_HEIGHT = (1L << 38) - 1;

  /** Of two versions the higher stands. */
  long rank();

  /** Whether the ends sign it by their {@link Mandate}s. */
  default boolean mandated() {
    return false;
  }

  /** Whether it has an entry for each hub and a split within the total. */
  boolean fits(LeaseTerms terms);

  default Hash digest(Hash network, Hash lease) {
    return Domain.LEASE_VERSION.digest(network, out -> out.put(lease).put(this));
  }

  static LeaseVersion read(In in) {
    long kind = in.upTo(Active.MANDATED);
    if (kind == 1) {
      return new Closed(in.cents(), in.count(), in.list(LeaseTerms.MAX_HUBS, In::cents));
    }
    return new Active(
        in.id(),
        in.count(),
        in.count(),
        in.list(LeaseTerms.MAX_HUBS, Loan::read),
        kind == Active.MANDATED);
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
  record Active(int number, long from, long deadline, List<Loan> loans, boolean mandated)
      implements LeaseVersion {
    private static final int MANDATED = 2;
    private static final int NUMBER_BITS = 24;

    public Active {
      Malformed.unless(number > 0 && from <= deadline, "not a term");
      Malformed.unless(
          !mandated || (deadline <= MAX_HEIGHT && number >> NUMBER_BITS == 0),
          "a term's deadline or number is out of range");
    }

    /** A term that the ends sign as the hubs do. */
    public Active(int number, long from, long deadline, List<Loan> loans) {
      this(number, from, deadline, loans, false);
    }

    /**
     * Mandated terms rank above all others, by deadline and then by number. By number alone, a
     * withheld mandate could undo a later deadline on which a party had repaid.
     */
    @Override
    public long rank() {
      return mandated ? Integer.MAX_VALUE + (deadline << NUMBER_BITS) + number : number;
    }

    /** The number of the term that has this rank. */
    public static int numberOf(long rank) {
      return (int)
          (rank <= Integer.MAX_VALUE ? rank : (rank - Integer.MAX_VALUE) % (1 << NUMBER_BITS));
    }

    public Active endingAt(long height) {
      return new Active(number, from, height, loans, mandated);
    }

    /** Whether the two differ at most in the deadline, which is for the hubs to choose. */
    public boolean isSameRound(Active other) {
      return number == other.number
          && from == other.from
          && mandated == other.mandated
          && loans.equals(other.loans);
    }

    /** Whether this is a later renewal than the other term, and has changed its price. */
    public boolean reprices(Active other, long total, long blockMs) {
      return number > other.number && from > other.from && !keepsThePriceOf(other, total, blockMs);
    }

    /** Whether it has an earlier term's rates and, but for rounding, its interest so far. */
    public boolean keepsThePriceOf(Active earlier, long total, long blockMs) {
      return IntStream.range(0, loans.size())
          .allMatch(
              hub ->
                  loans.get(hub).ratePpm == earlier.loans.get(hub).ratePpm
                      && Math.abs(
                              loans.get(hub).accrued - earlier.fineBy(hub, from, total, blockMs))
                          <= Interest.FINE_PER_CENT);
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
      out.u8(mandated ? MANDATED : 0).count(number).count(from).count(deadline).list(loans);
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
