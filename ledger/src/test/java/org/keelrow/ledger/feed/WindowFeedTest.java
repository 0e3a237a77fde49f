package org.keelrow.ledger.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.store.Alarm;

class WindowFeedTest {
  private static final int HUB = 0;
  private static final int WINDOW = 30;
  private static final int POTS = 390_000;
  private static final int CLAIMS_A_BLOCK = 1_000;
  private static final long START = 20_000_000;

  /** 2 Mbit/s for 2 s, less a twentieth for packets' headers. */
  private static final int LINE_BYTES_A_BLOCK = 475_000;

  private final Feed feed = new Feed();

  WindowFeedTest() {
    feed.skipTo(START, List.of());
  }

  @Test
  void onlyWhatOpensChangesOrCutsShortAWindowIsSent() {
    Status.Window window = opening();
    Status strangers = new Status.Lease(id(9), List.of(5, 6, 7), null, window, null, null, null, 0);
    publish(List.of(pot(1, null), pot(2, window), pot(3, window), strangers, channel(window, 1)));
    assertThat(after(START)).isEqualTo(alarms(channel(window, 1), pot(2, window), pot(3, window)));

    publish(List.of(pot(2, null), channel(window, 2), new Status.Balance(HUB, 1, 0, 0, 0, 0)));
    assertThat(after(START + 1)).isEqualTo(alarms(channel(window, 2), pot(2, null)));

    while (feed.height() < window.end() - 1) {
      publish(List.of());
    }
    publish(List.of(pot(3, null), channel(null, 2)));
    assertThat(after(window.end() - 1)).isEmpty();
    assertThat(after(START)).as("windows that are past their end").isEmpty();
    assertThat(after(-1)).isEmpty();
  }

  @Test
  void aSnapshotHasChannelsFirstThenTheSoonestToEndAndNothingThatIsNotAgreed() {
    Status restored = pot(7, new Status.Window(1, START - 5, START + 25));
    feed.skipTo(START, List.of(restored));
    Status later = pot(2, opening());
    publish(List.of(later, pot(3, null)));
    Status channel = channel(opening(), 1);
    publish(List.of(channel));
    feed.add(
        new Block(feed.height() + 1, false, List.of(), List.of(pot(2, null), pot(4, opening()))));

    assertThat(after(-1)).isEqualTo(alarms(channel, restored, later));
  }

  @Test
  void aKeeperOfRelease08GetsStatusesInLayoutsThatItKnowsAndNowAndThenASnapshot() {
    publish(List.of());
    var lease = (Status.Lease) pot(2, opening());
    publish(List.of(lease));

    BlockPart part = feed.windowsAfter(START + 1, IntSet.of(HUB), true).next();
    Status.Lease sent = In.decode(part.statuses(), in -> Status.read(in, Status.Lease.class));
    assertThat(part.statuses()[0]).isEqualTo((byte) 4);
    assertThat(Alarm.of(sent)).isEqualTo(Alarm.of(lease));
    assertThat(part.snapshot()).isFalse();
    assertThat(feed.windowsAfter(START, IntSet.of(HUB), true).next().snapshot()).isTrue();
  }

  /** A third of the line is what a keeper has beside its machine's node, if that is behind. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false, 0",
    "3, 0, false, 0",
    "1, 200, false, 10",
    "1, 200, true, 10",
    "3, 200, false, 29",
    "3, 200, true, 29"
  })
  void everyWindowIsHeardOfInTimeWhileTheBusiestHubsPotsAreJudged(
      int sharers, int awayFor, boolean restarts, int longestWait) {
    Map<Object, Long> unheard = new HashMap<>();
    long back = START + awayFor;
    long sent = restarts ? -1 : START;
    long credit = 0;
    long slowest = 0;
    int heard = 0;
    Parts sending = null;
    for (int block = 0; block < 460; block++) {
      List<Status> statuses = exitAt(block);
      publish(statuses);
      for (Status status : statuses) {
        if (status.answerWindow() instanceof Status.Window window && window.end() > back) {
          unheard.put(requireNonNull(Alarm.of(status)), Math.max(back, feed.height()));
        }
      }
      credit = feed.height() < back ? 0 : Math.min(credit, 0) + LINE_BYTES_A_BLOCK / sharers;
      while (credit > 0 && (sending != null || sent < feed.height())) {
        sending = sending != null ? sending : feed.windowsAfter(sent, IntSet.of(HUB), false);
        BlockPart part = sending.next();
        credit -= part.encode().length;
        for (Alarm alarm : decode(part)) {
          slowest = Math.max(slowest, feed.height() - requireNonNull(unheard.remove(alarm)));
          heard++;
        }
        if (part.last()) {
          sent = part.height();
          sending = null;
        }
      }
    }

    assertThat(unheard.size()).isZero();
    assertThat(heard).isGreaterThan(POTS / 2);
    assertThat(slowest).isLessThanOrEqualTo(longestWait);
  }

  /** All are handed off in ten blocks, and judged from the thirtieth on. */
  private List<Status> exitAt(int block) {
    List<Status> statuses = new ArrayList<>();
    share(block, POTS / 10).forEach(i -> statuses.add(pot(i, null)));
    share(block - WINDOW, CLAIMS_A_BLOCK).forEach(i -> statuses.add(pot(i, opening())));
    share(block - 2 * WINDOW, CLAIMS_A_BLOCK).forEach(i -> statuses.add(pot(i, null)));
    if (block % 40 == 10) {
      statuses.add(channel(opening(), 1));
    }
    return statuses;
  }

  private static IntStream share(int turn, int size) {
    return IntStream.range(Math.max(0, turn * size), Math.min(POTS, (turn + 1) * size));
  }

  private Status.Window opening() {
    return new Status.Window(1, feed.height() + 1, feed.height() + 1 + WINDOW);
  }

  private void publish(List<Status> statuses) {
    feed.add(new Block(feed.height() + 1, false, List.of(), statuses));
    feed.release(feed.height() + 1);
  }

  private static List<Alarm> alarms(Status... statuses) {
    return Alarm.allOf(List.of(statuses));
  }

  private List<Alarm> after(long sent) {
    return decode(feed.windowsAfter(sent, IntSet.of(HUB), false).next());
  }

  private static List<Alarm> decode(BlockPart part) {
    List<Alarm> alarms = new ArrayList<>();
    for (In in = new In(part.statuses()); !in.isDone(); ) {
      alarms.add(Alarm.read(in).orElseThrow());
    }
    return alarms;
  }

  private static Hash id(int number) {
    return new Hash(1, 2, 3, number);
  }

  private static Status pot(int number, Status.@Nullable Window window) {
    var loans = Collections.nCopies(3, new LeaseVersion.Loan(50_000_000_000L, 80_000));
    return new Status.Lease(
        id(number),
        List.of(20_000, 150, HUB, 151, 20_001),
        window == null ? null : new LeaseVersion.Active(40, START - 9_000, START + 70_000, loans),
        window,
        new Status.Pot(1, START),
        null,
        null,
        0,
        new Status.Unjudged(150, 70_000, 30_000_000),
        false);
  }

  private static Status channel(Status.@Nullable Window window, long shown) {
    Amounts none = new Amounts(0, 0);
    return new Status.Channel(4, HUB, 1, 0, none, none, 0, 0, window, window == null, shown, none);
  }
}
