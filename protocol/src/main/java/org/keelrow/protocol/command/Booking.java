package org.keelrow.protocol.command;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * What an end needs in order to book an event after its contract and lease have been deleted. A
 * hub's events have none.
 *
 * @param counterparty the contract's other end
 * @param gain the part of the event's amount that is above this end's stake, or if negative below
 * @param reserve for a {@code PROXY_PAID}, the interest reserve that the proxy still held
 * @param endedTerm for a {@code LEASE_RENEWED} at the first end, the term that it replaced; for a
 *     {@code RENEWAL_UNFINISHED}, the term that was offered
 */
public record Booking(
    Hash contract,
    String reference,
    int counterparty,
    long gain,
    long reserve,
    LeaseVersion.@Nullable Active endedTerm)
    implements Writable {

  public static Booking read(In in) {
    return new Booking(
        Hash.read(in),
        in.text(Command.Open.MAX_REFERENCE),
        in.id(),
        in.signed(),
        in.signed(),
        in.maybe(Booking::readTerm));
  }

  @Override
  public void write(Out out) {
    out.put(contract).text(reference).count(counterparty);
    out.signed(gain).signed(reserve).maybe(endedTerm);
  }

  private static LeaseVersion.Active readTerm(In in) {
    if (LeaseVersion.read(in) instanceof LeaseVersion.Active term) {
      return term;
    }
    throw new Malformed("not a term");
  }
}
