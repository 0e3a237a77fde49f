package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.core.Stored;

/** The leases that hold an end's stake in a contract, and what has come back from them. */
final class Funding extends Stored.Part {
  private Amounts stakes;
  private List<Hash> leases;
  private long leasesMade;
  private long payout;
  private long trustStake;

  Funding(Amounts stakes, List<Hash> leases, long leasesMade, long payout, long trustStake) {
    this.stakes = stakes;
    this.leases = List.copyOf(leases);
    this.leasesMade = leasesMade;
    this.payout = payout;
    this.trustStake = trustStake;
  }

  /** The stakes of the lease that the standing version names. */
  Amounts stakes() {
    return stakes;
  }

  /** The leases that have not paid this end yet. */
  List<Hash> leases() {
    return leases;
  }

  boolean has(Hash lease) {
    return leases.contains(lease);
  }

  /** How many leases the first end has drafted or skipped, which is the next one's nonce. */
  long leasesMade() {
    return leasesMade;
  }

  void skipALease() {
    leasesMade++;
    changed();
  }

  long payout() {
    return payout;
  }

  /** What approvals by trust have put at stake in it, until it ends. */
  long trustStake() {
    return trustStake;
  }

  void add(Hash lease, boolean draftedHere) {
    List<Hash> more = new ArrayList<>(leases);
    more.add(lease);
    leases = List.copyOf(more);
    leasesMade += draftedHere ? 1 : 0;
    changed();
  }

  void remove(Hash lease) {
    List<Hash> rest = new ArrayList<>(leases);
    rest.remove(lease);
    leases = List.copyOf(rest);
    changed();
  }

  void standOn(LeaseTerms lease) {
    stakes = lease.stakes();
    save();
  }

  void paid(long cents) {
    payout = cents;
    save();
  }

  void stakeByTrust(long more) {
    trustStake += more;
    save();
  }

  void releaseTrust() {
    trustStake = 0;
    save();
  }
}
