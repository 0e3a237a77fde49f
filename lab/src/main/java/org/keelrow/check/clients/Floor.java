package org.keelrow.check.clients;

import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** What the clients of a run share: each other, the height, and whether to go on. */
final class Floor {
  static final String INDEX = "C5";

  /** Day 0 begins its second month. */
  static final String QUARTER = "2030-Q1";

  static final int DAYS_BEFORE = 31;

  final List<Client> traders;
  final List<Client> hubs;
  final AtomicLong height = new AtomicLong();

  /** The publisher's latest day. */
  final AtomicInteger today = new AtomicInteger();

  volatile boolean trading = true;
  volatile boolean watching = true;

  Floor(List<Client> traders, List<Client> hubs) {
    this.traders = traders;
    this.hubs = hubs;
  }

  List<Client> everyone() {
    return Stream.concat(traders.stream(), hubs.stream()).toList();
  }

  Client hub(String name) {
    return hubs.stream().filter(hub -> hub.name().equals(name)).findAny().orElseThrow();
  }

  Client publisher() {
    return hubs.getFirst();
  }

  /** Sleeps for up to this long, and says whether trading goes on. */
  boolean pause(Random random, int mostMs) {
    for (int left = random.nextInt(mostMs); left > 0 && trading; left -= 200) {
      Tasks.sleep(Math.min(left, 200));
    }
    return trading;
  }

  /** The one trader whose policy approves some asks. */
  Client truster() {
    return traders.getLast();
  }

  static String date(int day) {
    return LocalDate.of(2030, 2, 1).plusDays(day).toString();
  }
}
