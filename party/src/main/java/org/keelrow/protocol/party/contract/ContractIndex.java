package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.party.core.RecordIndex;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Does ahead of time what {@link ContractMachine#restore} does for a contract. */
public final class ContractIndex extends RecordIndex<ContractState> {
  final ContractTotals totals;

  public ContractIndex(int account, Store store, InvitationRoom room) {
    super(store, account, Records.Kind.CONTRACT);

    this.totals = new ContractTotals(room);
  }

  /** Whether a start has no reason to look at it. */
  static boolean rests(ContractState contract) {
    return contract.isSaved()
        && !contract.versions.hasSignedAhead()
        && contract.untold.all().isEmpty()
        && (contract.phase().endedAt().isPresent()
            || (contract.isLive()
                && contract.funding.leases().size() == 1
                && contract.asks.isEmpty()
                && contract.resize.need() == Resize.Need.NONE));
  }

  @Override
  protected @Nullable ContractState decode(Hash address, byte[] value) {
    return ContractRecord.join(store, account, address, value);
  }

  /** Invitations take room that is the whole node's, and an index may be thrown away. */
  @Override
  protected boolean standsAlone(ContractState contract) {
    ContractView.Phase phase = contract.inFlight.counted;
    return phase != ContractView.Phase.INVITED
        && (phase != ContractView.Phase.FAILED || contract.side == Side.FIRST);
  }

  @Override
  protected boolean isAtRest(ContractState contract) {
    return rests(contract);
  }

  @Override
  protected void count(ContractState contract, int sign) {
    totals.add(contract, sign);
  }
}
