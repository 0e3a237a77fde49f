package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.message.ChannelMessage;

class ThirdEditionTest {
  private static final int SEEDS = 400;

  @Test
  void everyPromiseHoldsUnderFaultsAndCheats() {
    boolean[] stubs = {false};
    int thaws = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      Schedule schedule = Schedule.of(seed, null);
      schedule.world.wires.readers.add(
          letter ->
              stubs[0] |=
                  letter.message() instanceof ChannelMessage.Propose(_, var proposal)
                      && schedule.world.plan.isHonest(letter.from())
                      && proposal.changes().stream().anyMatch(change -> change.proxy().isStub()));
      assertThatCode(schedule::run).as("sim/run --trace %d", seed).doesNotThrowAnyException();
      thaws += schedule.world.chain.thaws;
    }
    assertThat(stubs[0]).isTrue();
    assertThat(thaws).isGreaterThan(20);
  }
}
