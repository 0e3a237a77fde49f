package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.Await;

@Execution(CONCURRENT)
@Timeout(180)
class AgreementTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  /** A release whose rules give something else for one word. */
  private static final class OtherRules extends Words {
    @Override
    public List<String> apply(byte[] entry) {
      return super.apply(new String(entry, UTF_8).replace("gain", "stakes").getBytes(UTF_8));
    }
  }

  @ParameterizedTest(name = "it leads: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaThatDiffersShowsNothingAndHaltsWhileTheOthersGoOn(boolean leads) throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int odd = (group.settle() + (leads ? 0 : 1)) % 3;
      group.write((odd + 1) % 3, "gain");
      group.read(odd);
      group.machine(odd).words.add("stakes");

      assertThat(group.offer(odd, "")).isEmpty();

      Await.until("it halts", group.log(odd)::halted);
      assertThat(group.log(odd).problem()).asString().contains("differs from that of replicas");
      assertThat(group.write((odd + 1) % 3, "later")).containsExactly("gain", "later");
      assertThat(group.read((odd + 2) % 3)).containsExactly("gain", "later");

      group.stop(odd);
      group.start(odd);
      assertThat(group.read(odd)).containsExactly("gain", "later");
    }
  }

  @Test
  void twoThatDifferServeNobodyUntilTheThirdDecides() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.stop(2);
      group.start(2, new OtherRules());
      group.settle();
      group.cut(0);
      group.read(1);

      assertThat(group.offer(1, "gain")).isEmpty();
      assertThat(group.cause(1)).isEqualTo("state_differs");

      group.heal();
      assertThat(group.read(1)).containsExactly("gain");
      Await.until("the odd one halts", group.log(2)::halted);
    }
  }

  @Test
  void theOthersComeBackFromAFullStopThoughOneHaltsAsItReplays() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.settle();
      group.write(2, "gain");
      group.stop(group.all());
      group.start(2, new OtherRules());
      group.start(0, 1);

      assertThat(group.read(0)).containsExactly("gain");
      assertThat(group.read(1)).containsExactly("gain");
      Await.until("it halts", group.log(2)::halted);
    }
  }

  @Test
  void replicasThatAllReplayByOtherRulesHaltAndLoseNothing() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.settle();
      group.write(0, "gain");
      group.settle();
      group.stop(group.all());
      for (int replica : group.all()) {
        group.start(replica, new OtherRules());
      }

      for (int replica : group.all()) {
        assertThat(group.answers(replica)).isFalse();
        Await.until("it halts", group.log(replica)::halted);
        assertThat(group.log(replica).problem()).asString().contains("no longer gives the results");
      }

      group.stop(group.all());
      group.start(group.all());
      assertThat(group.read(0)).containsExactly("gain");
    }
  }

  @Test
  void aDifferenceThatNoOutcomeShowsIsFoundAtACheckpointAndNeverKept() throws Exception {
    try (var group = new LogGroup(folder, 3, 10)) {
      int odd = group.settle();
      // An outcome shows only the last word.
      group.machine(odd).words.add("flipped bit");
      Await.until("it halts", () -> group.offer(odd, "last").isEmpty() && group.log(odd).halted());

      group.stop(odd);
      group.start(odd);
      assertThat(group.read(odd)).containsExactly("last");
    }
  }
}
