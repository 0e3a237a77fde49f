package org.keelrow.cli.network;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.net.Problem;

class BackgroundTest {
  private static final Condition STARTING = waiting(7, "", "silent", "does not answer");
  private static final Condition STOPPED =
      waiting(0, "", "down", "is down, and its log ends with: the port is in use");
  private static final Condition ANSWERING = waiting(7, "0.7.0", "replicas", "lacks a majority");

  @Test
  void aProcessThatKeepsStoppingIsReportedWithItsCauseThoughItIsJustStartingAgain() {
    assertThatThrownBy(() -> await(STARTING, STOPPED, STARTING, STARTING))
        .hasMessageContaining("the port is in use");
  }

  @Test
  void aCauseThatItHasGotPastIsNotReported() {
    assertThatThrownBy(() -> await(STARTING, STOPPED, STARTING, ANSWERING))
        .hasMessageContaining("It lacks a majority.");
    assertThatThrownBy(() -> await(STARTING, STOPPED, ANSWERING, STARTING))
        .hasMessageContaining("It does not answer.");
  }

  @Test
  void theLogOfAnEarlierRunIsNotTakenForACause() {
    assertThatThrownBy(() -> await(STOPPED, STARTING)).hasMessageContaining("It does not answer.");
  }

  private static void await(Condition... seen) {
    Iterator<Condition> looks = List.of(seen).iterator();
    Background.awaitSettled(new Home(Path.of("ledger-0")), looks::next, () -> !looks.hasNext());
  }

  private static Condition waiting(long pid, String version, String cause, String detail) {
    return new Condition(
        pid != 0, pid, version, List.of(new Problem(Problem.Kind.WAITING, cause, detail)));
  }
}
