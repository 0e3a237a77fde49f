package org.keelrow.protocol.party;

import org.keelrow.protocol.message.ContractMessage;

/** Ends the option that the other end has on a version which only this end has signed. */
final class Unanswered {
  private Unanswered() {}

  static void onPing(Context c, ContractState contract, ContractMessage.Ping ping) {
    if (ping.wantsReply()) {
      c.outbox.send(contract.peer(), new ContractMessage.Ping(contract.address, false));
    }
    if (!contract.queue.isEmpty()) {
      c.stirredContracts.add(contract.address);
    }
  }
}
