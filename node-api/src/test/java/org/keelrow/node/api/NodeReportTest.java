package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;

class NodeReportTest {
  @ParameterizedTest
  @CsvSource({
    "10.0.0.1:1, http://127.0.0.1:2, false",
    "0.0.0.0:1, https://localhost:2, false",
    "desk.example:1, https://[::1]:2, false",
    "127.0.0.1:1, http://127.0.0.1:2, true",
    "127.0.0.1:1, https://10.0.0.2:2, true",
    "10.0.0.1:1, https://spare_1.example, true"
  })
  void aDistantBrowserIsNotSentToItsOwnMachine(
      String own, String other, boolean isNamed, @TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder, Address.parse(own), null);
    host.otherCopy = new ProcessConfig.OtherCopy(Address.loopback(1), other);

    assertThat(NodeReport.standbyApi(host).isPresent()).isEqualTo(isNamed);
  }
}
