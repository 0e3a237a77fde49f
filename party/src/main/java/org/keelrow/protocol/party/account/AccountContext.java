package org.keelrow.protocol.party.account;

import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.seam.AccountPort;

/** All that the account's rules can reach. */
final class AccountContext extends MachineContext {
  final AccountPort port;

  AccountContext(MachineContext shared, AccountPort port) {
    super(shared);
    this.port = port;
  }
}
