package org.keelrow.protocol.party;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;

/** Keeps what a first end pays for a contract's path within the price that its owner accepted. */
final class HubPrices {
  private HubPrices() {}

  /** A contract that was stored without a price has accepted that of its lease's held term. */
  static @Nullable HubPrice of(
      ContractState contract, Function<Hash, @Nullable LeaseState> leases) {
    Hash backing = contract.versions.held.lease();
    if (contract.price != null
        || contract.side != Side.FIRST
        || !contract.leases.contains(backing)) {
      return contract.price;
    }
    LeaseState lease = leases.apply(backing);
    return lease == null ? null : new HubPrice(rateOf(lease), 0);
  }

  static Reply.Done accept(Context c, Command.AcceptRate accept) {
    ContractState contract = ContractCommands.find(c, accept.contract());
    Refusal.WRONG_STATE.unless(contract.side == Side.FIRST, "the other end pays the hubs");
    Refusal.WRONG_STATE.unless(contract.isOpened(), "the contract is not open yet");
    contract.price = new HubPrice(accept.ratePpm(), 0);
    c.changed(contract);
    return new Reply.Done(contract.address, c.height, null);
  }

  private static long rateOf(LeaseState lease) {
    LeaseVersion.Active term = lease.active();
    return term == null ? 0 : term.loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum();
  }
}
