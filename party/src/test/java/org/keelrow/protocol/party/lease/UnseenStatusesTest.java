package org.keelrow.protocol.party.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/** When an end's pots have their turn, while every block leaves hand-offs in the queue. */
class UnseenStatusesTest {
  private static final List<Integer> PATH = List.of(0, 1, 2, 3);

  private final UnseenStatuses unseen = new UnseenStatuses(0, (_, _) -> this.expectsMore, _ -> {});
  private boolean expectsMore = true;
  private long height;
  private int leases;

  @Test
  void aFewWaitOnlyForTheLastOfTheirChannel() {
    assertThat(dueAfter(2)).isZero();
    expectsMore = false;
    assertThat(dueAfter(1)).isEqualTo(3);
  }

  @Test
  void aTrickleWaitsForTwoBlocksAtMost() {
    assertThat(List.of(dueAfter(1), dueAfter(1), dueAfter(1))).containsExactly(0, 0, 3);
  }

  @Test
  void manyAreWorthAVersion() {
    assertThat(List.of(dueAfter(15), dueAfter(1))).containsExactly(0, 16);
  }

  private int dueAfter(int pots) {
    height++;
    for (int i = 0; i < pots; i++) {
      var pot = new Status.Pot(1, height);
      var unjudged = new Status.Unjudged(1, 0, 100);
      Hash address = new Hash(0, 0, 0, ++leases);
      unseen.add(
          new Status.Lease(address, PATH, null, null, pot, null, null, 0, unjudged, false), height);
    }
    unseen.endBlock(height, true);
    return unseen.due();
  }
}
