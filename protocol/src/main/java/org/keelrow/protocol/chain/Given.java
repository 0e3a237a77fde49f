package org.keelrow.protocol.chain;

import org.keelrow.protocol.doc.LeaseVersion;

/**
 * What some versions of one document come to. The ledger, its replicas, keepers and nodes all ask
 * {@link #addsTo} whether an answer is still of use.
 *
 * @param rank the highest, which stands
 * @param term of a lease, the highest number of a term. That term sets the price, even if an
 *     extension of an earlier one outranks it
 */
public record Given(long rank, int term) {
  public static final Given NOTHING = new Given(0, 0);

  public static Given of(Answer answer) {
    return answer instanceof Answer.OnLease on
        ? of(on.version().version())
        : new Given(answer.rank(), 0);
  }

  private static Given of(LeaseVersion version) {
    return new Given(
        version.rank(), version instanceof LeaseVersion.Active active ? active.number() : 0);
  }

  /** The ledger may also hold a newer term, so whoever has one repeats it until the window ends. */
  public static Given shownBy(Status status) {
    return switch (status) {
      case Status.Channel channel -> new Given(channel.shown(), 0);
      case Status.Contract contract -> new Given(contract.shown().number(), 0);
      case Status.Lease lease when lease.shown() instanceof LeaseVersion shown -> of(shown);
      default -> NOTHING;
    };
  }

  public boolean addsTo(Given known) {
    return rank > known.rank || term > known.term;
  }

  public Given and(Given other) {
    return new Given(Math.max(rank, other.rank), Math.max(term, other.term));
  }
}
