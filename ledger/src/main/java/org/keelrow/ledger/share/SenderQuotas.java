package org.keelrow.ledger.share;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashSet;
import java.util.Set;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.ledger.Checked;

/**
 * Bounds the bytes that each account sends through this replica by the fees that it has paid, since
 * a transaction that fails in its block is archived too. It is no part of the replicated state.
 */
public final class SenderQuotas {
  private static final long BYTES_A_FEE = 2L * Params.MAX_TX_BYTES;

  /** Everyone on a path may send the same item a few times over, and only the first pays. */
  private static final long BYTES_A_LEASE_CHANGE = 4096;

  private record Turn(int sender, Lane lane) {}

  private final long fee;
  private final Int2LongOpenHashMap sent = new Int2LongOpenHashMap();
  private final Set<Turn> takenPastQuota = new HashSet<>();

  /**
   * @param fee for a place in a block; a ledger that charges none has no quotas
   */
  public SenderQuotas(long fee) {
    this.fee = fee;
  }

  /**
   * Counts a transaction, unless it must be refused. Past its quota, a sender still gets one that
   * can succeed into each lane of each block. That one pays, and so earns room for more.
   */
  public synchronized boolean take(Checked.Items tx, int bytes, Status.Balance sender) {
    if (fee == 0) {
      return true;
    }
    Lane lane = Lane.of(tx.items().getFirst());
    long feesOwed = Math.ceilDiv(sent.get(tx.sender()) + bytes - freeBytes(lane), BYTES_A_FEE);
    boolean taken =
        feesOwed <= sender.feesPaid() / fee
            || (canSucceedNow(tx, sender) && takenPastQuota.add(new Turn(tx.sender(), lane)));
    if (taken) {
      sent.addTo(tx.sender(), bytes);
    }
    return taken;
  }

  /** What was taken has not been archived after all. */
  public synchronized void giveBack(int sender, long bytes) {
    sent.addTo(sender, -bytes);
  }

  public synchronized void onBlock(Block block) {
    takenPastQuota.clear();
    for (Status status : block.statuses()) {
      // In the middle of a window the change may be an answer, for which nobody paid.
      if (status instanceof Status.Lease lease
          && (lease.window() == null || lease.window().opened() == block.height())) {
        lease.accounts().forEach(party -> giveBack(party, BYTES_A_LEASE_CHANGE));
      }
    }
  }

  /** Whatever an account has wasted on other lanes, it can still fill its queue with hand-offs. */
  private static long freeBytes(Lane lane) {
    return switch (lane) {
      case HAND_OFFS -> 48 << 20;
      case CLAIMS -> 8 << 20;
      default -> 512 << 10;
    };
  }

  /**
   * Of the items that pass a check, only one with a sequence number may need another to go first.
   */
  private static boolean canSucceedNow(Checked.Items tx, Status.Balance sender) {
    return tx.items().stream()
        .anyMatch(
            item ->
                !(item instanceof Item.Sequenced next) || next.sequence() == sender.transfers());
  }
}
