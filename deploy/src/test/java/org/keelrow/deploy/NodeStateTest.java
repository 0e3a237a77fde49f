package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.NodeState.Copy;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Greeting;
import org.keelrow.net.Identity;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Standing;
import org.keelrow.net.Standing.Duty;

class NodeStateTest {
  private static final Fingerprint LOG = Identity.generate().fingerprint();
  private static final Fingerprint OLD = Identity.generate().fingerprint();
  private static final Fingerprint NEW = Identity.generate().fingerprint();
  private static final List<Endpoint> KEEPERS =
      Stream.generate(() -> new Endpoint(Address.loopback(1), Identity.generate().fingerprint()))
          .limit(4)
          .toList();
  private static final Problem FULL = Problem.fault("standby", "has a full disk");

  @Test
  void aNodeHasMovedWhateverFaultsItsPartiesHave() {
    assertThat(of(copy(NEW, serving(NEW), Problem.fault("fees", ""))).whyNotAt(KEEPERS)).isEmpty();
  }

  @Test
  void anUnfitStandbyIsNotTakenForTheCopyThatServes() {
    Copy moving = copy(NEW, new Standing(Duty.SERVING, 2, NEW, List.of()));
    Copy standby = copy(NEW, new Standing(Duty.STANDBY, 2, NEW, List.of()), FULL);

    assertThat(of(standby, moving).whyNotAt(KEEPERS).orElseThrow()).contains("to copy its log");
    assertThat(of(standby).whyNotAt(KEEPERS).orElseThrow()).contains("is the standby");
  }

  @Test
  void ofTwoThatSayTheyServeTheLaterIsBelieved() {
    Copy later = copy(NEW, new Standing(Duty.SERVING, 3, NEW, List.of()));

    assertThat(of(copy(NEW, serving(NEW)), later).leading()).isEqualTo(later);
  }

  @Test
  void aNodeThatStatesNothingHasMovedOnlyIfItHasNoFault() {
    assertThat(of(copy(NEW, null)).whyNotAt(KEEPERS)).isEmpty();
    for (Problem problem :
        List.of(
            FULL,
            Problem.fault("key_missing", ""),
            Problem.fault("start_refused", ""),
            Problem.fault("fenced", ""),
            Problem.waitingFor("keepers", ""),
            Problem.warning("keeper_change", ""))) {
      assertThat(of(copy(NEW, null, problem)).whyNotAt(KEEPERS)).as(problem.cause()).isPresent();
    }
  }

  @Test
  void aNodeLacksItsKeepersWhileOneRefusesIt() {
    Copy refused = copy(NEW, serving(NEW), Problem.warning("not_admitted", "has no place"));

    assertThat(of(refused).whyNotAt(KEEPERS).orElseThrow()).contains("has no place");
  }

  @Test
  void whereIdentitiesDifferOnlyACopyThatServesUnderOneDecides() {
    Copy stale = copy(OLD, new Standing(Duty.NONE, 0, OLD, List.of()));
    NodeState both = of(stale, copy(NEW, serving(NEW)));

    assertThat(both.name()).contains(served(NEW));
    assertThat(both.whyNotAt(KEEPERS).orElseThrow()).contains("has another identity");
    assertThat(new NodeState(List.of(stale), List.of(served(NEW))).name()).isEmpty();
    assertThat(new NodeState(List.of(stale), List.of(served(OLD))).name()).contains(served(OLD));
    assertThat(of(copy(NEW, serving(OLD))).name()).as("before its restart").isEmpty();
  }

  @Test
  void aKeeperWithTheRightPeersIsStillToldOfANewIdentity() {
    var ready = new Condition(true, 1, "1.0", List.of());
    var keeper =
        new MachineReport.Entry(
            "keeper", Role.KEEPER, KEEPERS.getFirst(), List.of(served(OLD)), ready);

    assertThat(Replan.isToBeTold(keeper, served(OLD))).isFalse();
    assertThat(Replan.isToBeTold(keeper, served(NEW))).isTrue();
  }

  @Test
  void onlyAToolThatKnowsStandingsIsSentThem() {
    var report = new MachineReport(List.of(copy(NEW, serving(NEW)).process()), null);

    byte[] sent = AgentCall.encode(report.readableBy(Greeting.own()));
    assertThat(AgentCall.decode(sent, MachineReport.class)).isEqualTo(report);
    assertThat(AgentCall.encode(report.readableBy(new Greeting(5, 5, "0.9.0"))))
        .asString(UTF_8)
        .doesNotContain("standing");
  }

  private static NodeState of(Copy... copies) {
    return new NodeState(List.of(copies), List.of());
  }

  private static Standing serving(Fingerprint identity) {
    return new Standing(
        Duty.SERVING, 2, identity, KEEPERS.stream().map(Endpoint::fingerprint).toList());
  }

  private static Served served(Fingerprint identity) {
    return Served.withKeys(identity, List.of(LOG), KEEPERS);
  }

  private static Copy copy(Fingerprint inFiles, @Nullable Standing standing, Problem... problems) {
    return new Copy(
        Machine.parse("127.0.0.1:100", 1, 4),
        new MachineReport.Entry(
            "node",
            Role.NODE,
            new Endpoint(Address.loopback(100), inFiles),
            List.of(served(inFiles)),
            new Condition(true, 1, "1.0", List.of(problems), standing)));
  }
}
