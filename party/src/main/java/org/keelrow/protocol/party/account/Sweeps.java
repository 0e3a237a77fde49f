package org.keelrow.protocol.party.account;

import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.party.core.Requests;

/** Transfers what the account has beyond the policy's amount to its treasury, once a window. */
final class Sweeps {
  private static final String REFERENCE = "sweep";

  /** A smaller one is not worth its fee. */
  private static final int LEAST_IN_FEES = 100;

  private long nextLook;

  boolean isDue(AccountContext c) {
    return c.policy().sweep() != null && c.height() >= nextLook;
  }

  /**
   * @param spare what rebalancing could spend, which leaves out the reserve and all under way
   */
  void run(AccountContext c, long spare) {
    nextLook = c.height() + c.margins.window();
    if (c.policy().sweep() instanceof Policy.Sweep(int treasury, long keep)
        && spare > keep
        && treasury != c.account
        && c.directory.listing(treasury) != null
        && !LedgerRequests.isUsingASequence(c)) {
      long cents = spare - keep - c.port.depositsWanted();
      if (cents > LEAST_IN_FEES * c.params.fee()) {
        long id = Requests.idOf("sweep", out -> out.count(c.self.balance().transfers()));
        LedgerRequests.transfer(
            c, id, treasury, cents, c.directory.edition().hasPayments() ? REFERENCE : "");
      }
    }
  }
}
