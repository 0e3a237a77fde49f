package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.store.Write;

class ShardLogTest {
  private static final List<Write> BATCH = List.of(new Write(new byte[5], null));

  private long ticketInLog;
  private int overtaken;

  /** Other shards take nine tickets in ten. */
  private final ShardLog log = new ShardLog(_ -> ticketInLog += 10, () -> overtaken++);

  @Test
  void aBatchIsSavedOnlyWithItsOwnTicketInTheLog() {
    long first = log.add(BATCH);
    long second = log.add(BATCH);
    assertThat(log.savedWith(9)).isZero();

    log.flush();

    assertThat(log.savedWith(19)).isEqualTo(first);
    assertThat(log.savedWith(20)).isEqualTo(second);
    assertThat(overtaken).isZero();
  }

  @Test
  void aSaveThatIsHeardOfBeforeItsTicketIsNotMissed() {
    long ticket = log.add(BATCH);
    assertThat(log.savedWith(10)).isZero();

    log.flush();

    assertThat(overtaken).isOne();
    assertThat(log.savedWith(0)).isEqualTo(ticket);
  }
}
