package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;

class ViewMappingTest {
  private static final Amounts STAKES = new Amounts(100, 100);

  @TempDir Path folder;

  @Test
  void anEndedContractIsWorthWhatItPaidWhateverWasSettled() {
    assertThat(valueOfAGainOf50(ContractView.Phase.SETTLED, 0)).isEqualTo(50);
    assertThat(valueOfAGainOf50(ContractView.Phase.ENDED, 150)).isEqualTo(50);
    assertThat(valueOfAGainOf50(ContractView.Phase.ENDED, 100)).isZero();
  }

  private long valueOfAGainOf50(ContractView.Phase phase, long payout) {
    Blob params = new BalanceTerms(STAKES, 1000).toBlob();
    ContractTerms terms = new ContractTerms(0, 1, BalanceRules.NAME, params, Hash.ZERO);
    Hash address = terms.address();
    ContractVersion settled =
        new ContractVersion(
            address, 3, 1, Hash.of(params.bytes()), true, 50, new BalanceState(0).toBlob());
    ContractView view =
        new ContractView(
            address,
            terms,
            Side.FIRST,
            "",
            phase,
            settled,
            null,
            STAKES,
            List.of(),
            List.of(),
            false,
            null,
            payout,
            "",
            0,
            null,
            false);
    ScriptedHost host = new ScriptedHost(folder);
    return new ViewMapping(host, new Names(host.directory())).show(view, false).getValue();
  }
}
