package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.command.Policy;

class NodeFilesTest {
  @Test
  void moreKeysThanKeepersDefendAreRefused(@TempDir Path own) {
    Path file = own.resolve("keys");
    HexFormat hex = HexFormat.of();
    PrivateFiles.write(
        file,
        IntStream.rangeClosed(0, 200_000)
            .mapToObj(key -> hex.toHexDigits(key).repeat(8))
            .collect(Collectors.joining("\n")));
    assertThatThrownBy(() -> PartyKeys.read(file).signers())
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("at most 200,000 keys");
  }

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

  record Tables(Map<String, Object> policy) {}

  private static Policy policy(Path folder, String line) throws IOException {
    Path file = Files.writeString(folder.resolve("policy.toml"), "[policy]\n" + line + "\n");
    return NodeFiles.policy(TomlFiles.read(file, Tables.class).policy());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "trading.max_rate_ppm = 0.12 | trading.max_rate_ppm: must be a whole number",
        "trading.max_rate_ppm = 1e5 | trading.max_rate_ppm: must be a whole number",
        "trading.max_rate_ppm = '120000' | trading.max_rate_ppm: must be a whole number",
        "trading.max_rate_ppm = '' | trading.max_rate_ppm: must be a whole number",
        "trading.max_rate_ppm = nan | trading.max_rate_ppm: must be a whole number",
        "trading.trust_anyone = 2 | trading.trust_anyone: must be true or false",
        "trading.trust_anyone = 'true' | trading.trust_anyone: must be true or false",
        "lending.budget = 99999999999999999999 | lending.budget: is out of range",
        "lending.caps = [{cents = 5}] | lending.caps.0.neighbour: is missing",
        "lending.caps = [{neighbour = 1.5, cents = 5}] | neighbour: must be a whole number",
        "lendng = {} | lendng: unknown key",
      })
  void aPolicyValueIsNeverRoundedOrGuessed(String line, String message, @TempDir Path folder) {
    assertThatThrownBy(() -> policy(folder, line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void largeAmountsKeepEveryDigit(@TempDir Path folder) throws IOException {
    assertThat(policy(folder, "lending.budget = 1_234_567_890_123").lending().budget())
        .isEqualTo(1_234_567_890_123L);
  }

  @Test
  void aKeyFileFromAWindowsEditorIsRead(@TempDir Path folder) {
    Path file = folder.resolve("keys");
    PrivateFiles.write(file, "\uFEFF" + "ab".repeat(32) + "\r\n");
    assertThat(PartyKeys.read(file).signers()).hasSize(1);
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
        assertThat(PartyKeys.read(file).signers()).hasSizeLessThanOrEqualTo(2);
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
    assertThat(PartyKeys.read(file).signers()).hasSize(1);
    PrivateFiles.write(file, key + "\n" + key + "0\n");
    assertThatThrownBy(() -> PartyKeys.read(file).signers())
        .hasMessageContaining("line 2")
        .hasMessageNotContaining(key);
  }

  @Test
  void aConfigNamesNoTreasury() {
    assertThatThrownBy(() -> NodeFiles.policy(Map.of("sweep", Map.of("treasury", 1, "keep", 0))))
        .hasMessageContaining("set it with 'keelrow policy'");
  }
}
