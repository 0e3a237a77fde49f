/**
 * All that passes between a party's machines, which do not import each other.
 *
 * <p>An <i>event</i> is a record that one machine sends to another, as in {@link
 * org.keelrow.protocol.party.seam.ContractToLease}. It is delivered at once, so whatever follows
 * from it is saved in the same atomic batch as its cause. The receiver of an event that asks for
 * something may refuse it, by throwing {@code Refused} before it has changed any record.
 *
 * <p><i>Facts</i> are a read-only view of another machine's record, as in {@link
 * org.keelrow.protocol.party.seam.LeaseFacts}. Rules 3, 6 and 7 need them. A machine's <i>port</i>
 * lists all that it can read and send.
 */
package org.keelrow.protocol.party.seam;
