package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.InvitationRoom;

/** Running totals over a party's contracts, so that nothing has to scan them. */
final class ContractTotals {
  final SenderQuota invitations = new SenderQuota();
  final SenderQuota failedInvitations = new SenderQuota();
  final References references = new References();

  private final InvitationRoom room;
  private int live;

  /** What approvals by trust have at stake, which {@link Trust} keeps up as it changes. */
  long trustStakes;

  ContractTotals(InvitationRoom room) {
    this.room = room;
  }

  /** Whether the node's keepers have room for another invitation from this sender. */
  boolean nodeHasRoomFor(int sender) {
    return room.admitsAnother(invitations.takenBy(sender) + failedInvitations.takenBy(sender));
  }

  int live() {
    return live;
  }

  /** Replaces what the contract added to the totals by what it adds now. */
  void update(ContractState contract) {
    ContractView.Phase phase =
        contract.isDeleted() ? ContractView.Phase.ENDED : contract.shownPhase();
    if (phase != contract.inFlight.counted) {
      add(contract, -1);
      contract.inFlight.counted = phase;
      add(contract, 1);
    }
  }

  void add(ContractState contract, int sign) {
    ContractView.Phase phase = contract.inFlight.counted;
    references.set(contract, sign > 0 && phase.holdsReference());
    trustStakes += sign * contract.funding.trustStake();
    live += phase == ContractView.Phase.LIVE ? sign : 0;
    if (phase == ContractView.Phase.INVITED) {
      invitations.add(contract.peer(), sign);
      room.add(sign);
    } else if (phase == ContractView.Phase.FAILED && contract.side == Side.SECOND) {
      failedInvitations.add(contract.peer(), sign);
      room.add(sign);
    }
  }
}
