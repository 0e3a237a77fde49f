package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;

class VersionsTest {
  private static final Signature ANY = new Signature(new byte[64]);

  @Test
  void partiesWhoseProposalsAlwaysCrossWinInTurn() {
    var first = new Versions<ChannelVersion, Change>(Side.FIRST, ChannelVersion.initial(0), null);
    var second = new Versions<ChannelVersion, Change>(Side.SECOND, ChannelVersion.initial(0), null);
    List<Side> winners = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      ChannelVersion firsts = propose(first);
      ChannelVersion seconds = propose(second);
      boolean firstWins = second.receive(firsts) == Versions.Reception.CONSIDER;
      assertThat(first.receive(seconds) == Versions.Reception.CONSIDER).isNotEqualTo(firstWins);
      first.complete(firstWins ? firsts : seconds, ANY, ANY);
      second.complete(firstWins ? firsts : seconds, ANY, ANY);
      winners.add(firstWins ? Side.FIRST : Side.SECOND);
    }
    assertThat(winners).containsExactly(Side.SECOND, Side.FIRST, Side.SECOND, Side.FIRST);
  }

  private static ChannelVersion propose(Versions<ChannelVersion, Change> versions) {
    ChannelVersion next =
        new ChannelVersion(
            0, versions.nextNumber(), versions.held().number(), 0, Amounts.NONE, Hash.ZERO);
    versions.await(new Proposal<>(next, List.of(), ANY));
    return next;
  }
}
