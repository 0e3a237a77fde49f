package org.keelrow.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.cli.network.LocalCommands.State;
import org.keelrow.net.Problem;

class UpTest {
  private static final List<State> READY = keeperWith();
  private static final List<State> WAITING =
      keeperWith(new Problem(Problem.Kind.WAITING, "ledger", "waits for news from the ledger"));
  private static final List<State> FAULTY = keeperWith(Problem.fault("disk", "has a full disk"));

  @Test
  void aProcessThatWaitsAgainForAMomentDoesNotFailTheStart() {
    Iterator<List<State>> looks = List.of(WAITING, WAITING, READY).iterator();

    assertThat(LocalCommands.settled(looks::next, Duration.ofMinutes(1))).isEqualTo(READY);
  }

  @Test
  void aFaultIsShownAtOnce() {
    Iterator<List<State>> looks = List.of(FAULTY, READY).iterator();

    assertThat(LocalCommands.settled(looks::next, Duration.ofMinutes(1))).isEqualTo(FAULTY);
  }

  @Test
  void aProcessThatGoesOnWaitingIsShownInTheEnd() {
    assertThat(LocalCommands.settled(() -> WAITING, Duration.ofMillis(1))).isEqualTo(WAITING);
  }

  @Test
  @Timeout(15)
  void anUpgradesHoldIsShownLongBeforeThePatienceEnds() {
    List<State> held = keeperWith(Problem.waitingFor("undefended", "the keepers of ann"));

    assertThat(LocalCommands.settled(List.of(held, READY).iterator()::next, Duration.ofMinutes(1)))
        .isEqualTo(READY);
    assertThat(LocalCommands.settled(() -> held, Duration.ofSeconds(16))).isEqualTo(held);
  }

  private static List<State> keeperWith(Problem... problems) {
    return List.of(
        new State(
            "keeper-0",
            "keeper",
            "",
            problems.length == 0,
            1,
            0,
            "",
            "",
            "",
            List.of(),
            "",
            List.of(problems)));
  }
}
