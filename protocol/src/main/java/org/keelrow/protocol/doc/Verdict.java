package org.keelrow.protocol.doc;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** A lease's single, write-once outcome, by which every proxy on its path pays. */
public sealed interface Verdict extends Writable {
  /** What a hop's proxy pays of the stakes: first to its left party, second to its right. */
  Amounts principalOn(LeaseTerms terms, int hop);

  /** The cents that each hub has earned, in path order. */
  List<Long> interest();

  /** A hop pays what all hubs to its right are owed. */
  default long interestOn(int hop) {
    return Interest.onHop(interest(), hop);
  }

  static Verdict read(In in) {
    return switch (in.u8()) {
      case 0 -> new Voided();
      case 1 -> new Closed(in.cents(), in.list(LeaseTerms.MAX_HUBS, In::cents));
      case 2 -> new HandedOff(in.id(), in.list(LeaseTerms.MAX_HUBS, In::cents));
      default -> throw new Malformed("unknown verdict");
    };
  }

  /** The lease never armed: a refund. */
  record Voided() implements Verdict {
    @Override
    public Amounts principalOn(LeaseTerms terms, int hop) {
      return terms.stakes();
    }

    @Override
    public List<Long> interest() {
      return List.of();
    }

    @Override
    public void write(Out out) {
      out.u8(0);
    }
  }

  /** Everyone agreed on a final split. */
  record Closed(long leftShare, List<Long> interest) implements Verdict {
    @Override
    public Amounts principalOn(LeaseTerms terms, int hop) {
      return terms.split(leftShare);
    }

    @Override
    public void write(Out out) {
      out.u8(1).count(leftShare).counts(interest);
    }
  }

  /** The collateral of hop {@code from} is in the contract; the other hops pay towards it. */
  record HandedOff(int from, List<Long> interest) implements Verdict {
    @Override
    public Amounts principalOn(LeaseTerms terms, int hop) {
      return new Amounts(hop > from ? terms.total() : 0, hop < from ? terms.total() : 0);
    }

    @Override
    public void write(Out out) {
      out.u8(2).count(from).counts(interest);
    }
  }
}
