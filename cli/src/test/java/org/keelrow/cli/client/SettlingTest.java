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
    "FIRST,1600,2400,4000,false",
    "FIRST,1600,2400,4001,true",
    "FIRST,1600,2400,-5000,true",
    "FIRST,800,1200,-5000,false",
    "SECOND,800,1200,5000,false",
    "SECOND,800,1200,-5000,true"
  })
  void aSettlementIsFarIfNoPriceNearTheMarketGivesItsGain(
      End buyer, long low, long high, long firstsGain, boolean far) {
    Contract.Builder contract = Contract.newBuilder();
    contract.getMarketBuilder().setLow(low).setHigh(high);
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
