package org.keelrow.protocol.engine;

import java.util.List;
import org.keelrow.protocol.message.CreditMessage;

/** Opens a node's credit to the node's tests. */
public final class CreditProbe implements Credits.Owner {
  private static final long LATEST = 100;

  private CreditProbe() {}

  /** Whether a round to one end must wait once a silent end has had all that needs no grant. */
  public static boolean holdsUp(Credits credits, int self, int silent, int other) {
    Credits.Account account = credits.open(self, new CreditProbe());
    credits.onBlock(1);
    for (long ticket = 1; ticket <= CreditLine.UNASKED; ticket++) {
      account.mayBegin(ticket, List.of(self, silent), LATEST);
    }
    // The node's own line has room.
    credits.onGrant(self, new CreditMessage.Grant(CreditMessage.Role.FIRST_END, true, 1, 1000));
    return !account.mayBegin(0, List.of(self, other), LATEST);
  }

  @Override
  public void post(Runnable task) {}

  @Override
  public void send(int to, CreditMessage message) {}

  @Override
  public void wake(Object subject) {}
}
