package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.End;

class SettlingTest {
  @ParameterizedTest
  @CsvSource({
    "FIRST,2000,3999,false",
    "FIRST,1700,-5000,true",
    "FIRST,2000,4001,true",
    "FIRST,2000,-5000,true",
    "FIRST,1000,-5000,false",
    "SECOND,1000,5000,false",
    "SECOND,1000,-5000,true"
  })
  void aSettlementIsJudgedByItsGain(End buyer, long index, long firstsGain, boolean far) {
    Contract.Builder contract = Contract.newBuilder();
    contract.getMarketBuilder().setIndex(index).setLow(index - index / 5).setHigh(2400);
    contract
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(buyer)
        .setPrice(2000)
        .setLots(10)
        .setBuyerCollateral(5000)
        .setSellerCollateral(5000);
    var ask = ContractAsk.newBuilder().setKind(ContractAsk.Kind.SETTLE).setGain(firstsGain);
    assertThat(Settling.isFar(contract.build(), ask.build())).isEqualTo(far);
  }
}
