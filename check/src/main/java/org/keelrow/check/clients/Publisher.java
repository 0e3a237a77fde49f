package org.keelrow.check.clients;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;

/** Posts an index day by day. Some days are late or never come, and some are slips or holidays. */
final class Publisher {
  private static final int DAYS_CORRECTED = 10;

  private final Floor floor;
  private final Set<Integer> holidays = new HashSet<>();

  Publisher(Floor floor) {
    this.floor = floor;
  }

  void run(Random random) {
    post(0, random);
    while (floor.pause(random, 2000)) {
      if (random.nextBoolean()) {
        post(Math.max(0, floor.today.get() - random.nextInt(DAYS_CORRECTED)), random);
      } else {
        int day = floor.today.incrementAndGet();
        if (random.nextInt(5) > 0) {
          post(day, random);
        }
      }
    }
  }

  private void post(int day, Random random) {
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
    var fixings = PostFixings.newBuilder().addValues(value).setConfirm(true);
    floor.publisher().run(Request.newBuilder().setPostFixings(fixings), random);
  }
}
