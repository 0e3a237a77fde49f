package org.keelrow.deploy.whole;

import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterUpload;

class FreedTradeIdOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void aRowOpensOnceTheContractThatHeldItsIdIsSettled() throws Exception {
    String open = "open { peer: 'near' reference: 'T1' confirm: true %s }";
    String holder = done("bob", open, FORWARD.formatted("TC")).getId();
    enter("bob", "alice,sell");
    enter("alice", "bob,buy");
    await("the reason", () -> sale().getDetail().contains("in use by contract"));

    done("bob", "settle { contract: '%s' gain: 0 }", holder);
    await("the open", () -> sale().getState() == BlotterRow.State.OPENED);
  }

  private static void enter(String desk, String sides) {
    String file =
        "trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,their_collateral\n"
            + "T1,%s,TC,2099-03,1,day,2000,600,600\n".formatted(sides);
    calls(desk)
        .importBlotter(
            BlotterUpload.newBuilder()
                .setPublisher("far")
                .setCsv(ByteString.copyFromUtf8(file))
                .build());
  }

  private static BlotterRow sale() {
    return calls("bob").listBlotter(BlotterQuery.getDefaultInstance()).getRows(0);
  }
}
