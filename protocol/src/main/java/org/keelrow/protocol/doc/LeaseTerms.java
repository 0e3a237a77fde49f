package org.keelrow.protocol.doc;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The fixed terms of a lease; their hash is its address.
 *
 * @param parties accounts from A through the hubs to B
 * @param channels hop j's channel joins parties j and j + 1
 * @param stakes what A and B put up; every hub lends the sum
 * @param armBy the last height at which a party adds a proxy or signs version 1
 * @param nonce tells apart the leases of one contract
 */
public record LeaseTerms(
    Hash contract,
    List<Integer> parties,
    List<Integer> channels,
    Amounts stakes,
    long armBy,
    long nonce)
    implements Writable {
  public static final int MAX_HUBS = 6;

  /** Ten billion dollars. */
  public static final long MAX_TOTAL = 1_000_000_000_000L;

  public LeaseTerms {
    Malformed.unless(parties.size() >= 3, "a path has at least one hub");
    Malformed.unless(parties.size() <= MAX_HUBS + 2, "a path has at most six hubs");
    Malformed.unless(channels.size() == parties.size() - 1, "a path has one channel a hop");
    for (int i = 1; i < parties.size(); i++) {
      Malformed.unless(parties.indexOf(parties.get(i)) == i, "a path visits a party twice");
    }
    Malformed.unless(mayHave(stakes), "stakes out of range");
  }

  public static boolean mayHave(Amounts stakes) {
    return stakes.total() > 0 && stakes.total() <= MAX_TOTAL;
  }

  public static LeaseTerms read(In in) {
    return new LeaseTerms(
        Hash.read(in),
        in.list(MAX_HUBS + 2, In::id),
        in.list(MAX_HUBS + 1, In::id),
        Amounts.read(in),
        in.count(),
        in.count());
  }

  public Hash address() {
    return Domain.LEASE.address(this);
  }

  public long total() {
    return stakes.total();
  }

  public int hubs() {
    return parties.size() - 2;
  }

  /** The split that gives the left end this share, and the right end the rest. */
  public Amounts split(long leftShare) {
    long left = Math.clamp(leftShare, 0, total());
    return new Amounts(left, total() - left);
  }

  /** The split by which the left end gains so much over its stake, as far as the stakes go. */
  public Amounts splitByGain(long leftGain) {
    return split(stakes.first() + leftGain);
  }

  @Override
  public void write(Out out) {
    out.put(contract).counts(parties).counts(channels).put(stakes).count(armBy).count(nonce);
  }
}
