package org.keelrow.protocol.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.party.Party;

/**
 * One party's bulk updates, such as the marks of a fixing. They are backlog, and each reaches the
 * party only with credit, so single requests find short queues at both ends.
 */
final class BulkUpdates {
  private record Order(long ticket, String requestId, Command.Update update) {}

  private final int account;
  private final Party party;
  private final Credits.Account credit;
  private final Queue<Order> arrived = new ArrayDeque<>(0);
  private final Long2ObjectMap<Order> awaitingCredit = new Long2ObjectOpenHashMap<>(0);
  private final LongSet begun = new LongOpenHashSet(0);

  BulkUpdates(int account, Party party, Credits.Account credit) {
    this.account = account;
    this.party = party;
    this.credit = credit;
  }

  void add(long ticket, String requestId, Command.Update update) {
    arrived.add(new Order(ticket, requestId, update));
  }

  boolean hasArrived() {
    return !arrived.isEmpty();
  }

  /**
   * @param latest the height at which they begin even with no credit
   */
  void seekCredit(int most, long latest) {
    for (int i = 0; i < most && !arrived.isEmpty(); i++) {
      Order order = arrived.remove();
      int peer = party.peerOf(order.update.contract());
      if (peer < 0 || credit.mayBegin(order.ticket, List.of(account, peer), latest)) {
        begin(order);
      } else {
        awaitingCredit.put(order.ticket, order);
      }
    }
  }

  void onCredit(long ticket) {
    begin(awaitingCredit.remove(ticket));
  }

  /** Any command of the party has its reply. */
  void onReply(long ticket) {
    if (!begun.isEmpty() && begun.remove(ticket)) {
      credit.ended(ticket);
    }
  }

  private void begin(Order order) {
    begun.add(order.ticket);
    party.onCommand(order.ticket, order.requestId, order.update);
  }
}
