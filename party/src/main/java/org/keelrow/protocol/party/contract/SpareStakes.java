package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.ContractToLease;

/** A contract's leases that hold an end's stake and back nothing. The leases end themselves. */
final class SpareStakes {
  private SpareStakes() {}

  /** How many of them have not been refunded, nor are about to be. */
  static long count(ContractContext c, ContractState contract) {
    return contract.funding.leases().stream()
        .filter(
            address ->
                !address.equals(contract.standing().lease()) && c.lease(address).holdsStakes())
        .count();
  }

  /** The second end looks at a new lease again after its arm-by, if no version has named it. */
  static void watch(ContractContext c, ContractState contract) {
    for (Hash address : contract.funding.leases()) {
      if (contract.side == Side.SECOND && !address.equals(contract.versions.held().lease())) {
        long armBy = c.lease(address).terms().armBy();
        if (c.height() <= armBy) {
          contract.wakeBy(armBy + 1);
        } else {
          c.port.send(new ContractToLease.NeverNamed(address));
        }
      }
    }
  }
}
