package org.keelrow.ledger.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.ledger.Checked;

class SenderQuotasTest {
  private static final int HUB = 1;
  private static final List<Integer> PATH = List.of(0, HUB, 2);
  private static final Item HAND_OFF =
      new Item.FastHandOff(
          new LeaseTerms(Hash.ZERO, PATH, List.of(0, 1), new Amounts(1, 1), 2, 0), 0);
  private static final Item CLAIM = new Item.ClaimChannel(0, null);
  private static final Item IN_TURN = new Item.Transfer(0, 2, 1);
  private static final Item OUT_OF_TURN = new Item.Transfer(1, 2, 1);

  private final SenderQuotas quotas = new SenderQuotas(1);
  private long feesPaid;

  @Test
  void wasteInOtherLanesLeavesRoomForAFullQueueOfHandOffs() {
    assertThat(flood(OUT_OF_TURN)).isEqualTo(32);
    assertThat(flood(CLAIM)).isLessThan(512);
    assertThat(flood(HAND_OFF)).isBetween(8 * Params.DEFAULT.blockCap(), 3000);
  }

  @Test
  void pastItsQuotaASenderGetsOneThatCanSucceedIntoEachLaneOfEachBlock() {
    flood(HAND_OFF);
    for (int block = 0; block < 3; block++) {
      changeLeases(0, null);
      assertThat(List.of(OUT_OF_TURN, IN_TURN, CLAIM, HAND_OFF))
          .map(this::flood)
          .containsExactly(0, 1, 1, 1);
    }
  }

  @Test
  void eachFeeEarnsRoomForTwoTransactions() {
    flood(OUT_OF_TURN);
    feesPaid += 10;
    assertThat(flood(OUT_OF_TURN)).isEqualTo(20);
  }

  @Test
  void aNeighboursHandOffsEarnRoomButAnswersDoNot() {
    flood(HAND_OFF);
    changeLeases(4000, new Status.Window(0, 8, 38));
    assertThat(flood(HAND_OFF)).isEqualTo(1);
    changeLeases(4000, new Status.Window(0, 9, 39));
    assertThat(flood(HAND_OFF)).isBetween(990, 1010);
    changeLeases(4000, null);
    assertThat(flood(HAND_OFF)).isBetween(990, 1010);
  }

  /** The longest complete hand-off is under 900 bytes, with its transaction. */
  @ParameterizedTest
  @CsvSource({"12000, 1, 900", "400000, 19, 16384", "400000, 300, 16384"})
  void oneSenderOfAWholeExitKeepsEveryBlockFull(int leases, int itemsPerTx, int txBytes) {
    var tx = new Checked.Items(HUB, 100, List.of(HAND_OFF));
    int queued = 0;
    for (int left = Math.ceilDiv(leases, itemsPerTx); left > 0; ) {
      var balance = new Status.Balance(HUB, 1000, 0, feesPaid, 0, 0);
      // Each is sent three times, as if it had nearly expired twice.
      while (queued < left && quotas.take(tx, 3 * txBytes, balance)) {
        queued++;
      }
      int places = Math.min(left, Params.DEFAULT.blockCap());
      assertThat(queued).isGreaterThanOrEqualTo(places);
      queued -= places;
      left -= places;
      feesPaid += (long) places * itemsPerTx;
      changeLeases(places * itemsPerTx, null);
    }
  }

  /** Sends full transactions until one is refused, and counts the others. */
  private int flood(Item item) {
    var tx = new Checked.Items(HUB, 100, List.of(item));
    var balance = new Status.Balance(HUB, 1000, 0, feesPaid, 0, 0);
    int taken = 0;
    while (taken < 1_000_000 && quotas.take(tx, Params.MAX_TX_BYTES, balance)) {
      taken++;
    }
    return taken;
  }

  private void changeLeases(int count, Status.@Nullable Window window) {
    Status lease =
        new Status.Lease(Hash.ZERO, PATH, null, window, null, null, null, 0, null, false);
    quotas.onBlock(new Block(9, false, List.of(), Collections.nCopies(count, lease)));
  }
}
