package org.keelrow.protocol.party.core;

/**
 * The room that a party gives to ordinary work, where its policy has no say. Protective work must
 * not depend on it, which the simulator checks with a handful of each.
 *
 * @param asksAtOnce the open asks of each end of a contract
 * @param asksInATerm a counterparty's asks and leases that come to nothing in a lease length
 * @param partsPerLease what a lease's record costs a hub, in 256ths of a fee
 */
public record Allowances(int asksAtOnce, int asksInATerm, int partsPerLease) {
  public static final Allowances USUAL = new Allowances(16, 20_000, 1);
}
