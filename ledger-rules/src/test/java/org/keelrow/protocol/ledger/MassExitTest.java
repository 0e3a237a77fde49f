package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Verdict;

/** How many blocks the three large exits take. */
class MassExitTest {
  @Test
  void twelveThousandClearOneAtATimeWhileStaleClaimsAreAnswered() {
    MassExit exit = new MassExit(1, false);
    Market m = exit.m;
    exit.handOff(0, 12_000);
    for (int id = MassExit.FIRST_SPARE; id < MassExit.FIRST_SPARE + 600; id++) {
      m.queue(m.channel(id).first(), new Item.ClaimChannel(id, null));
    }
    int handedOff = 0;
    int answered = 0;
    List<Integer> claimed = new ArrayList<>();
    while (m.ledger.height() < 47) {
      Block block = m.ledger.nextBlock();
      handedOff += MassExit.handedOff(block);
      assertThat(claimed)
          .as("answered in the next block")
          .allMatch(id -> m.channel(id).shown() == 2);
      answered += claimed.size();
      claimed.clear();
      for (Status status : block.statuses()) {
        if (status instanceof Status.Channel channel
            && channel.window() != null
            && channel.shown() == 0) {
          claimed.add(channel.id());
          assertThat(m.submit(new Answer.OnChannel(m.version(channel.id(), 2, 1, 0)))).isNull();
        }
      }
    }
    assertThat(handedOff).isEqualTo(12_000);
    assertThat(answered).isEqualTo(600);
  }

  @Test
  void fortyThousandClearOneAtATimeInFullBlocks() {
    MassExit exit = new MassExit(1, false);
    exit.handOff(0, 40_000);
    assertThat(clear(exit, 40_000)).isEqualTo(Math.ceilDiv(40_000, 300));
  }

  @Test
  void batchedHandOffsFillTheirBlocksAndAllStand() {
    MassExit exit = new MassExit(Params.AS_MANY_AS_FIT, false);
    exit.handOff(0, 30_000);
    assertThat(clear(exit, 30_000)).isEqualTo(3);
    exit.m.endWindows();
    assertThat(IntStream.range(0, 30_000).mapToObj(MassExit::terms))
        .allMatch(terms -> exit.m.status(terms).verdict() instanceof Verdict.HandedOff);
    assertThat(exit.m.ledger.totals().bondsLost()).isZero();
  }

  @Test
  void fastHandOffsTakeOneBlockWhereCompleteOnesTakeThree() {
    MassExit exit = new MassExit(Params.AS_MANY_AS_FIT, true);
    exit.handOff(0, 30_000);
    assertThat(clear(exit, 30_000)).isEqualTo(1);
    assertThat(exit.m.ledger.openWindows()).isZero();
  }

  private static long clear(MassExit exit, int leases) {
    int handedOff = 0;
    while (exit.m.ledger.waiting(Lane.HAND_OFFS) > 0) {
      handedOff += MassExit.handedOff(exit.m.ledger.nextBlock());
    }
    assertThat(handedOff).isEqualTo(leases);
    return exit.m.ledger.height();
  }
}
