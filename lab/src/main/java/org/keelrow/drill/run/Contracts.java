package org.keelrow.drill.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Every contract that was opened, with the live ones ranked by how busy they are. For the driver's
 * thread.
 */
public final class Contracts {
  /** A node may be this many blocks ahead of the drill. */
  private static final int LEAD = 2;

  private final SplittableRandom random;
  private final List<Contract> all = new ArrayList<>();
  private final List<Contract> live = new ArrayList<>();
  private final Queue<Contract> byCutOff =
      new PriorityQueue<>(Comparator.comparingLong(Contract::cutOff));

  private long height;

  Contracts(SplittableRandom random) {
    this.random = random;
  }

  public List<Contract> all() {
    return Collections.unmodifiableList(all);
  }

  /** The busiest first. */
  public List<Contract> live() {
    return Collections.unmodifiableList(live);
  }

  public void add(Contract contract) {
    all.add(contract);
    revive(contract);
  }

  /** Gives it traffic again, at a random rank. */
  public void revive(Contract contract) {
    live.add(contract);
    contract.rank = live.size() - 1;
    swap(contract.rank, random.nextInt(live.size()));
    byCutOff.add(contract);
  }

  /** Takes it out of the traffic. A request that is then refused is drawn again. */
  public void retire(Contract contract) {
    if (contract.isLive()) {
      swap(contract.rank, live.size() - 1);
      live.removeLast().rank = Contract.NOT_LIVE;
    }
  }

  /** Whether its ends may have begun to settle it by the fixings. */
  public boolean isMature(Contract contract) {
    return contract.cutOff() <= height + LEAD;
  }

  void retireMatured(long now) {
    height = now;
    while (!byCutOff.isEmpty() && isMature(byCutOff.element())) {
      retire(byCutOff.remove());
    }
  }

  private void swap(int one, int other) {
    Collections.swap(live, one, other);
    live.get(one).rank = one;
    live.get(other).rank = other;
  }
}
