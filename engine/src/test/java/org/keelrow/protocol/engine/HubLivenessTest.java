package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;

/** On the default clock, whose blocks are 2 s apart. */
class HubLivenessTest {
  private static final int HUB = 7;
  private static final long SECOND = 1_000_000_000L;

  private final HubLiveness liveness = new HubLiveness(Params.DEFAULT);
  private final CompletableFuture<Boolean> answer = new CompletableFuture<>();

  HubLivenessTest() {
    liveness.probe(new CreditsTest.Idle(), HUB, answer::complete);
  }

  @Test
  void aHubIsSilentAfterTwoBlocksUntilItAnswers() {
    liveness.onBlock(1, 2 * SECOND);
    assertThat(answer).isNotDone();
    liveness.onBlock(2, 4 * SECOND);
    assertThat(answer).isCompletedWithValue(false);
    assertThat(liveness.isSilent(HUB)).isTrue();
    liveness.onHeard(HUB);
    assertThat(liveness.isSilent(HUB)).isFalse();
  }

  @Test
  void aPauseOfThisNodeMakesNoHubSilent() {
    for (int height = 1; height <= 20; height++) {
      liveness.onBlock(height, 40 * SECOND + height);
    }
    liveness.onHeard(HUB);
    assertThat(answer).isCompletedWithValue(true);
  }
}
