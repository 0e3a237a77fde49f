package org.keelrow.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CrewTest {
  private final Crew crew = new Crew(4, _ -> {});

  @BeforeEach
  void start() {
    crew.start();
  }

  @AfterEach
  void stop() throws InterruptedException {
    crew.stop();
    crew.join();
  }

  @Test
  void aSeatMissesNoInputAndNeverRunsTwiceAtOnce() throws InterruptedException {
    int inputs = 200_000;
    AtomicInteger given = new AtomicInteger();
    AtomicInteger inside = new AtomicInteger();
    AtomicInteger overlaps = new AtomicInteger();
    CountDownLatch sawAll = new CountDownLatch(1);
    Crew.Seat seat =
        crew.seat(
            _ -> {
              overlaps.addAndGet(inside.getAndIncrement());
              if (given.get() == inputs) {
                sawAll.countDown();
              }
              inside.decrementAndGet();
              return Crew.Next.WHEN_READY;
            });
    IntStream.range(0, inputs)
        .parallel()
        .forEach(
            _ -> {
              given.incrementAndGet();
              seat.ready();
              crew.call();
            });
    assertThat(sawAll.await(30, SECONDS)).isTrue();
    assertThat(overlaps).hasValue(0);
  }

  @Test
  void aHelperTakesALightTurnItselfAndLeavesAHeavyOneToTheCrew() throws InterruptedException {
    Crew idle = new Crew(1, _ -> {});
    List<String> taken = new ArrayList<>();
    for (String kind : List.of("light", "heavy")) {
      idle.seat(
              _ -> {
                taken.add(kind);
                return Crew.Next.WHEN_READY;
              },
              () -> kind.equals("light"))
          .ready();
    }
    // A helper that loses its core may have no time left for a turn.
    for (int i = 0; i < 100; i++) {
      assertThat(idle.help()).isTrue();
    }
    assertThat(taken).containsExactly("light");
  }

  @Test
  void workBehindALongTurnGetsAnotherThread() throws InterruptedException {
    CountDownLatch othersDone = new CountDownLatch(2);
    crew.seat(
            _ -> {
              Uninterruptibles.awaitUninterruptibly(othersDone);
              return Crew.Next.WHEN_READY;
            })
        .ready();
    crew.seat(
            _ -> {
              othersDone.countDown();
              return Crew.Next.WHEN_READY;
            })
        .ready();
    crew.addChore(othersDone::countDown, () -> false);
    for (int call = 0; call < 3000 && othersDone.getCount() > 0; call++) {
      crew.call();
      Thread.sleep(10);
    }
    assertThat(othersDone.getCount()).isZero();
  }

  @Test
  void leisurelyWorkIsAllDoneButOnHalfTheThreads() throws InterruptedException {
    AtomicInteger inside = new AtomicInteger();
    AtomicInteger overlaps = new AtomicInteger();
    CountDownLatch done = new CountDownLatch(8);
    for (int i = 0; i < 8; i++) {
      AtomicInteger left = new AtomicInteger(1000);
      crew.seat(
              atLeisure -> {
                if (atLeisure) {
                  overlaps.addAndGet(inside.getAndIncrement() / 2);
                  Thread.yield();
                  inside.decrementAndGet();
                  if (left.decrementAndGet() == 0) {
                    done.countDown();
                  }
                }
                return left.get() > 0 ? Crew.Next.AT_LEISURE : Crew.Next.WHEN_READY;
              })
          .ready();
    }
    crew.call();
    assertThat(done.await(30, SECONDS)).isTrue();
    assertThat(overlaps).hasValue(0);
  }
}
