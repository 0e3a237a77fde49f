package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.State;

class SparingTest {
  private static final long EPOCH = 1;
  private static final int SPARED = 1;

  private final long[] sent = new long[Writer.KEEPERS];
  private final Writer writer =
      new Writer(this::send, _ -> Promise.unproven(EPOCH), new SavedLog(), 1 << 20, Position.START);
  private long round = 1;

  @BeforeEach
  void startWriting() {
    for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
      writer.onConnected(keeper);
    }
    for (int i = 0; i < 3 * Writer.KEEPERS; i++) {
      answer(i % Writer.KEEPERS);
    }
    assertThat(writer.phase()).isEqualTo(Writer.Phase.WRITING);
  }

  @Test
  void twoKeepersStillSaveAndTheThirdGetsItAtTheNextTick() {
    long seq = writer.append(new byte[1], SPARED);
    answer(0);
    answer(SPARED);
    assertThat(writer.saved().seq()).isEqualTo(seq - 1);
    answer(2);
    assertThat(writer.saved().seq()).isEqualTo(seq);
    assertThat(sent).containsExactly(seq, seq - 1, seq);
    writer.tick();
    assertThat(sent).containsOnly(seq);
  }

  @Test
  void nobodyIsSparedWhileAnotherIsAway() {
    writer.onDisconnected(0);
    long seq = writer.append(new byte[1], SPARED);
    assertThat(sent[SPARED]).isEqualTo(seq);
  }

  private void send(int keeper, Message message) {
    if (message instanceof Append append) {
      round = append.round();
      append.entries().forEach(entry -> sent[keeper] = entry.position().seq());
    }
  }

  private void answer(int keeper) {
    Position head = sent[keeper] == 0 ? Position.START : new Position(EPOCH, sent[keeper]);
    writer.onState(
        keeper,
        new State(
            round,
            0,
            true,
            Promise.unproven(EPOCH),
            head,
            writer.phase() == Writer.Phase.FENCING ? State.NO_MATCH : sent[keeper]));
    if (writer.mayAdopt()) {
      writer.adopt(new byte[0]);
    }
  }
}
