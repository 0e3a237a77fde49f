package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.net.Liveness.Step;

class LivenessTest {
  private static final int MOMENTS_A_TICK = 10;

  /** One end, and what is on its way to it: true for a frame, and false for a keep-alive. */
  private static final class End {
    final Liveness liveness = new Liveness();
    final Queue<Boolean> incoming = new ArrayDeque<>();
    boolean paused;
    int keepAlives;

    End(boolean rests) {
      if (rests) {
        liveness.rest(false);
      }
    }

    void send(End to) {
      liveness.onFrameWritten();
      to.incoming.add(true);
    }

    void read(End from) {
      while (!paused && !incoming.isEmpty()) {
        liveness.onBytes();
        if (incoming.remove()) {
          liveness.onFrameRead();
        } else if (liveness.onKeepAliveRead()) {
          keepAlive(from);
        }
      }
    }

    Step tick(End other) {
      Step step = liveness.tick(paused, false, false);
      if (step == Step.KEEP_ALIVE) {
        keepAlive(other);
      }
      return step;
    }

    void keepAlive(End to) {
      keepAlives++;
      liveness.onKeepAliveWritten();
      to.incoming.add(false);
    }
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void aLivePeerIsNeverGivenUp(boolean oneRests, boolean otherRests) {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      End[] ends = {new End(oneRests), new End(otherRests)};
      int[] phase = {random.nextInt(MOMENTS_A_TICK), random.nextInt(MOMENTS_A_TICK)};
      int[] gap = {1 << random.nextInt(9), 1 << random.nextInt(9)};
      for (int moment = 0; moment < 2000; moment++) {
        for (int i = 0; i < 2; i++) {
          End end = ends[i];
          if (random.nextInt(gap[i]) == 0) {
            end.send(ends[1 - i]);
          }
          end.paused ^= seed % 3 == 0 && random.nextInt(200) == 0;
          end.read(ends[1 - i]);
          if (moment % MOMENTS_A_TICK == phase[i]) {
            assertThat(end.tick(ends[1 - i])).as("seed %d", seed).isNotEqualTo(Step.CLOSE_SILENT);
          }
        }
      }
    }
  }

  @Test
  void restingEndsSendNothingBetweenRequestsAndReplies() {
    End one = new End(true);
    End other = new End(true);
    for (int tick = 0; tick < 100; tick++) {
      if (tick % 10 == 0) {
        one.send(other);
        other.read(one);
        other.send(one);
        one.read(other);
      }
      assertThat(one.tick(other)).isEqualTo(Step.NOTHING);
      assertThat(other.tick(one)).isEqualTo(Step.NOTHING);
    }
  }

  @Test
  void aBurstCostsOneKeepAlive() {
    End one = new End(true);
    End other = new End(true);
    for (int frame = 0; frame < 50; frame++) {
      one.send(other);
    }
    for (int tick = 0; tick < 100; tick++) {
      other.read(one);
      other.tick(one);
      one.read(other);
      one.tick(other);
    }
    assertThat(one.keepAlives + other.keepAlives).isEqualTo(1);
  }

  @Test
  void aConnectionThatWasDialledOnDemandClosesOnceItIsLongUnused() {
    Liveness dialler = new Liveness();
    dialler.rest(true);
    for (int tick = 0; tick < 2 * Liveness.UNUSED_TICKS; tick++) {
      if (tick == Liveness.UNUSED_TICKS) {
        dialler.onFrameRead();
      }
      assertThat(dialler.tick(false, false, false)).isEqualTo(Step.NOTHING);
    }
    assertThat(dialler.tick(false, false, false)).isEqualTo(Step.CLOSE_UNUSED);
  }
}
