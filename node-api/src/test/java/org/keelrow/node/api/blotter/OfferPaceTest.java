package org.keelrow.node.api.blotter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.LotUnit;

class OfferPaceTest {
  @Test
  void aNoticeInTheBlockOfARejectedOfferIsAnsweredInTheNextBlock() {
    var trade = new Trade(1, true, "C5", 2, Period.read("2030-03"), 5, LotUnit.DAY, 100, 30, 40);
    var rejected = new TradeNote("T1", "", "", trade, State.DIFFERS, Hash.ZERO, "", 0, 0);
    Hash notice = Hash.of(new byte[1]);
    OfferPace pace = new OfferPace(Params.DEFAULT);

    pace.offered(rejected, Hash.ZERO, 50);

    assertThat(pace.nextOffer(rejected, Hash.ZERO)).isGreaterThan(50 + Params.DEFAULT.lease());
    assertThat(pace.nextOffer(rejected, notice)).isEqualTo(51);
  }
}
