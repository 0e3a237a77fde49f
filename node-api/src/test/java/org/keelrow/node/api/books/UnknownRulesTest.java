package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;

class UnknownRulesTest {
  @Test
  void aContractWhoseJarIsMissingIsShownWithWhatIsKnown(@TempDir Path folder) {
    Blob raw = new Blob(new byte[] {1});
    ContractTerms terms = new ContractTerms(0, 1, "deposit.1", raw, Hash.ZERO);
    Hash address = terms.address();
    ContractView view =
        new ContractView(
            address,
            terms,
            Side.FIRST,
            "",
            ContractView.Phase.LIVE,
            new ContractVersion(address, 1, 0, Hash.of(raw.bytes()), false, 0, raw),
            null,
            new Amounts(100, 200),
            List.of(),
            List.of(),
            false,
            null,
            0,
            "",
            0,
            null,
            false,
            Map.of());
    ScriptedHost host = new ScriptedHost(folder);

    var shown = new ViewMapping(host, new Names(host.directory())).show(view, false);
    assertThat(shown.getTerms().getRaw().getRules()).isEqualTo("deposit.1");
    assertThat(shown.getStakes().getSecond()).isEqualTo(200);
    assertThat(shown.getReason()).contains("lacks the jar");
    assertThat(List.of(shown.hasMaturity(), shown.hasValue())).containsOnly(false);
  }
}
