package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.core.Batches;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.store.Write;

class ChannelStateTest {
  private static final Status.Channel OPEN = status(false);

  private final Batches batches = new Batches();
  private final Table<Integer, ChannelState> table =
      new Table<>(batches, 1, _ -> null, ChannelState::id);
  private final ChannelState channel = ChannelState.empty(0, OPEN);
  private final List<Write> writes = new ArrayList<>();

  @Test
  void aNewChannelTakesOnePlaceInABatchHoweverOftenItChanges() {
    batches.count(4094);
    table.add(channel);
    channel.onLedger(OPEN, 1);
    channel.claim(1);
    assertThat(batches.isFull()).isFalse();
    batches.count(1);
    assertThat(batches.isFull()).isTrue();
  }

  @Test
  void aTransitionAloneHasItWrittenAndAdvanced() {
    table.hold(channel);
    channel.claim(7);
    assertThat(table.takeReady()).containsExactly(channel.id());
    flush();
    assertThat(ChannelRecord.decode(0, requireNonNull(writes.getFirst().value())).phase())
        .isEqualTo(new ChannelPhase.Claiming(7));
  }

  @Test
  void anOlderStatusDoesNotOpenItAgain() {
    channel.onLedger(status(true), 7);
    channel.onLedger(OPEN, 8);
    assertThat(channel.isUsable()).isFalse();
    assertThat(ChannelRecord.decode(0, channel.encode()).isUsable()).isFalse();
  }

  @Test
  void aRecordThatBreaksAnInvariantIsNotWritten() {
    table.hold(channel);
    channel.proxyEnded();
    assertThatIllegalStateException().isThrownBy(this::flush).withMessageContaining("channel 3");
    assertThat(writes).isEmpty();
  }

  private void flush() {
    table.flush(0, batches.close(), writes, _ -> {});
  }

  private static Status.Channel status(boolean closed) {
    return new Status.Channel(
        3, 0, 1, 0, Amounts.NONE, Amounts.NONE, 0, 0, null, closed, 0, Amounts.NONE);
  }
}
