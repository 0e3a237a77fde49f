package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.store.Write;

class UptimeTest {
  private static final int WINDOW = 24;
  private static final int HOUR = 60 * WINDOW;
  private static final Margins MARGINS =
      new Margins(new Params(2500, 40, WINDOW, 48 * HOUR, Params.AS_MANY_AS_FIT, 1, 500));

  private static final class Holder extends Stored {
    final Uptime uptime;

    Holder(byte[] saved) {
      uptime = own(In.decode(saved, Uptime::new));
    }

    @Override
    public byte[] key(int account) {
      return new byte[1];
    }

    @Override
    public byte[] encode() {
      return uptime.encode();
    }
  }

  private final List<Write> writes = new ArrayList<>();
  private byte[] saved = new Uptime().encode();
  private Holder party = new Holder(saved);
  private long height;

  @Test
  void aPartyThatWaitsForNothingSavesNothing() {
    restart(2 * HOUR);
    run(HOUR, false);
    assertThat(writes).isEmpty();
  }

  @Test
  void oneThatWaitsSavesThreeTimesAWindow() {
    restart(2 * HOUR);
    run(10 * WINDOW, true);
    assertThat(writes).hasSize(30);
  }

  @Test
  void moreRunsThanItCanListStillAddUp() {
    restart(2 * HOUR);
    for (int runs = 0; runs < 40; runs++) {
      run(WINDOW, true);
      restart(1 + runs);
    }
    assertThat(party.uptime.afterRunning(HOUR, HOUR)).isEqualTo(height + 20 * WINDOW);
    assertThat(party.uptime.wokeAt()).isEqualTo(2 * HOUR);
  }

  @Test
  void manyShortRunsDoNotShortenTheWaitAfterASleep() {
    restart(1);
    run(10 * HOUR, true);
    long due = height + HOUR;
    restart(2 * HOUR);
    for (int ran = 0; ran < HOUR; ran += WINDOW / 3) {
      assertThat(party.uptime.afterRunning(due, HOUR)).isEqualTo(height + HOUR - ran);
      run(WINDOW / 3, true);
      restart(1);
    }
  }

  @Test
  void itsRecordShrinksOnceItHasRunForAnHour() {
    for (int runs = 0; runs < 1000; runs++) {
      restart(1);
      run(WINDOW / 3, true);
    }
    assertThat(saved).hasSizeLessThan(1000);
    run(HOUR, true);
    restart(1);
    assertThat(party.uptime.encode()).hasSizeLessThan(100);
  }

  @Test
  void anOldRecordOnlyMakesAWaitLonger() {
    run(WINDOW, true);
    byte[] old = saved;
    run(2 * HOUR, true);
    saved = old;
    restart(1);
    assertThat(party.uptime.wokeAt()).isEqualTo(height);
    assertThat(party.uptime.afterRunning(HOUR, WINDOW)).isEqualTo(height + WINDOW);
  }

  private void restart(int blocksDown) {
    height += blocksDown;
    party = new Holder(saved);
    party.uptime.wasAbsent(height, 0, MARGINS);
  }

  private void run(int blocks, boolean waits) {
    if (waits) {
      party.uptime.needUntil(height + blocks);
    }
    for (int block = 0; block < blocks; block++) {
      party.uptime.ran(++height, MARGINS);
      saved = party.isDirty() ? party.encode() : saved;
      party.flush(0, writes);
    }
  }
}
