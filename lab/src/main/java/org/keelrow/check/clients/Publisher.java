package org.keelrow.check.clients;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;

/**
 * Posts a past month of an index, and then day by day. Some days are late or never come, and some
 * are slips or holidays.
 */
final class Publisher {
  private static final int DAYS_CORRECTED = 10;

  private final Floor floor;
  private final Set<Integer> holidays = new HashSet<>();

  Publisher(Floor floor) {
    this.floor = floor;
  }

  void run(Random random) {
    post(IntStream.rangeClosed(-Floor.DAYS_BEFORE, 0), random);
    while (floor.pause(random, 2000)) {
      if (random.nextBoolean()) {
        int today = random.nextInt(4) == 0 ? -1 : floor.today.get();
        post(IntStream.of(today - random.nextInt(DAYS_CORRECTED)), random);
      } else {
        int day = floor.today.incrementAndGet();
        if (random.nextInt(5) > 0) {
          post(IntStream.of(day), random);
        }
      }
    }
  }

  private void post(IntStream days, Random random) {
    var fixings = PostFixings.newBuilder().setConfirm(true);
    days.forEach(day -> fixings.addValues(value(day, random)));
    floor.publisher().run(Request.newBuilder().setPostFixings(fixings), random);
  }

  private IndexValue value(int day, Random random) {
    var value =
        IndexValue.newBuilder()
            .setIndex(Floor.INDEX)
            .setDate(Floor.date(day))
            .setUnit(Forward.Unit.DAY);
    if (day > 0 && random.nextInt(10) == 0 && holidays.add(day)) {
      value.setHoliday(true);
    } else {
      value.setValue(Deal.price(random) / (random.nextInt(10) == 0 ? 2 : 1));
    }
    return value.build();
  }
}
