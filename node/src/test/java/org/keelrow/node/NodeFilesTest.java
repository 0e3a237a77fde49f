package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.protocol.command.Policy;

class NodeFilesTest {
  @Test
  void aPolicyTableChangesOnlyWhatItNames() {
    assertThat(NodeFiles.policy(Map.of())).isEqualTo(Policy.DEFAULT);
    Policy policy = NodeFiles.policy(Map.of("lending", Map.of("unarmed_cap", 5)));
    assertThat(policy.lending().unarmedCap()).isEqualTo(5);
    assertThat(policy.lending().budget()).isEqualTo(Policy.DEFAULT.lending().budget());
    assertThat(policy.trading()).isEqualTo(Policy.DEFAULT.trading());
    assertThat(NodeFiles.policy(NodeFiles.policyTable(policy))).isEqualTo(policy);
  }

  @Test
  void aMistakeInAPolicyIsRefused() {
    assertThatThrownBy(() -> NodeFiles.policy(Map.of("trading", Map.of("trust_all", true))))
        .hasMessage("node.policy.trading.trust_all: unknown key");
    assertThatThrownBy(() -> NodeFiles.policy(Map.of("lending", Map.of("budget", -1))))
        .isInstanceOf(ConfigException.class);
    assertThatThrownBy(() -> NodeFiles.policy(Map.of("renew", false)))
        .hasMessage("node.policy.renew: must be a table");
  }

  @Test
  void aDamagedKeyFileIsReadOrRefusedWithoutShowingAKey(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("keys");
    PrivateFiles.write(file, "# desk\n" + "ab".repeat(32) + "\r\n\n" + "AB".repeat(31) + "01\n");
    byte[] whole = Files.readAllBytes(file);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 1000; i++) {
      int at = random.nextInt(whole.length);
      byte[] mutant = Arrays.copyOf(whole, i % 10 == 0 ? at + 1 : whole.length);
      mutant[at] = (byte) random.nextInt(256);
      Files.write(file, mutant);
      try {
        assertThat(NodeFiles.signers(file)).hasSizeLessThanOrEqualTo(2);
      } catch (ConfigException expected) {
        assertThat(expected.getMessage())
            .contains(file.toString())
            .doesNotContainIgnoringCase("ababab");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 999);
  }

  @Test
  void aBadKeyIsNamedByItsLineAndNeverShown(@TempDir Path folder) {
    Path file = folder.resolve("keys");
    String key = "ab".repeat(32);
    PrivateFiles.write(file, "# desk\n" + key + "\n\n");
    assertThat(NodeFiles.signers(file)).hasSize(1);
    PrivateFiles.write(file, key + "\n" + key + "0\n");
    assertThatThrownBy(() -> NodeFiles.signers(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining(key);
  }
}
