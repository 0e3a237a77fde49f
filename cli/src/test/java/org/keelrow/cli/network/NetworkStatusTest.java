package org.keelrow.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.cli.network.NetworkStatus.MachineState;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.MachineReport;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

class NetworkStatusTest {
  @Test
  void aFaultOrAMachineWithNoReportFailsTheWholeAndAWarningDoesNot() {
    MachineState warned = machineWith(Problem.warning("save_slow", "is slow"));
    MachineState faulty = machineWith(Problem.fault("fees", "is poor"));
    MachineState lost = MachineState.of("b", new MachineReport(List.of(), "cannot dial it"));

    assertThat(new NetworkStatus(List.of(warned), List.of()).canWork()).isTrue();
    assertThat(new NetworkStatus(List.of(warned, faulty), List.of()).canWork()).isFalse();
    assertThat(new NetworkStatus(List.of(warned, lost), List.of()).canWork()).isFalse();
    JsonNode json =
        new ObjectMapper().valueToTree(new NetworkStatus(List.of(warned, lost), List.of()));
    assertThat(json.at("/machines/0/processes/0/problems/0/cause").asText()).isEqualTo("save_slow");
    assertThat(json.at("/machines/1/failure").asText()).isEqualTo("cannot dial it");
  }

  @Test
  void aNodeThatKeepersServeAndNoMachineRunsIsNamed() {
    var card = new Endpoint(Address.loopback(0), Fingerprint.of(new byte[Fingerprint.BYTES]));
    List<Served> logs = List.of(new Served(card.fingerprint(), List.of()));
    var ready = new Condition(true, 1, "1.0", List.of());
    var keeper = new MachineReport.Entry("keeper", Role.KEEPER, card, logs, ready);
    var node = new MachineReport.Entry("hubs", Role.NODE, card, logs, ready);

    assertThat(statusOf(keeper).nodesElsewhere()).containsExactly(card.fingerprint().brief());
    assertThat(statusOf(keeper, node).nodesElsewhere()).isEmpty();
  }

  private static NetworkStatus statusOf(MachineReport.Entry... processes) {
    return NetworkStatus.of(
        Map.of(Machine.parse("127.0.0.1", 1, 4), new MachineReport(List.of(processes), null)));
  }

  private static MachineState machineWith(Problem problem) {
    var card = new Endpoint(Address.loopback(0), Fingerprint.of(new byte[Fingerprint.BYTES]));
    var condition = new Condition(true, 1, "1.0", List.of(problem));
    var node = new MachineReport.Entry("hubs", Role.NODE, card, List.of(), condition);
    return MachineState.of("a", new MachineReport(List.of(node), null));
  }
}
