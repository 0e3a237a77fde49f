package org.keelrow.drill.market;

import java.util.List;
import org.keelrow.protocol.doc.Side;

/**
 * A freight forward or a portfolio that the scenario opens. Parties are ledger accounts and amounts
 * are cents.
 *
 * @param number its place in {@link Market#deals}
 * @param first the end that opens it and pays the interest
 * @param hubs its first path, from the first end on
 * @param price the agreed price of a lot
 * @param life blocks from when it is opened to its cut-off
 * @param sharesDeadline whether it is one of the book's {@code shared_deadline} contracts
 * @param portfolio whether it is one. It then has the {@code lots} in each of its months at first,
 *     and no use for a price or a life.
 */
public record Deal(
    int number,
    int first,
    int second,
    List<Integer> hubs,
    long firstStake,
    long secondStake,
    Side buyer,
    int index,
    int lots,
    long price,
    long life,
    boolean sharesDeadline,
    boolean portfolio) {

  public int end(Side side) {
    return side == Side.FIRST ? first : second;
  }

  /** What each hub on its path lends. */
  public long total() {
    return firstStake + secondStake;
  }
}
