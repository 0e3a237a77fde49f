package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.net.Address;
import org.keelrow.net.Identity;

class MachineTest {
  @ParameterizedTest
  @CsvSource({
    "cafe:7500, cafe-7500, cafe:7500, 1",
    "10.0.0.1 8 4, 10.0.0.1, 10.0.0.1:7400, 8",
    "2001:db8::5 8 4, 2001-db8--5, [2001:db8::5]:7400, 8",
    "[2001:db8::5], 2001-db8--5, [2001:db8::5]:7400, 1",
    "[::1]:7500, 0--1-7500, [::1]:7500, 1"
  })
  void aHostIsANameOrAnAddressOfEitherFamily(String line, String name, String first, int cores) {
    assertThat(Machine.parse(line, 1, 4))
        .isEqualTo(new Machine(name, Address.parse(first), cores, 4096));
    Machine placed = Machine.parse(line + " site=east", 1, 4);
    assertThat(Machine.parse(placed.line(), 9, 9)).isEqualTo(placed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1:2:3", "[10.0.0.1]", "[::1", "..", "::1%eth0"})
  void anythingElseIsRefused(String line) {
    assertThatThrownBy(() -> Machine.parse(line, 1, 4)).hasMessageContaining("is not HOST");
  }

  @Test
  void aCertificateNamesAnIpv6HostAsAnAddress() throws Exception {
    assertThat(Identity.generate("[::1]").certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(7, "0:0:0:0:0:0:0:1"));
  }
}
