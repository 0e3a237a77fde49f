package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Fingerprint;

class CheckQueueTest {
  private static final List<Fingerprint> LOGS =
      Stream.of("0", "1", "2", "3").map(digit -> Fingerprint.parse(digit.repeat(64))).toList();

  @Test
  void anUrgentLogGoesFirstEvenInTheMiddleOfAnothersCheck() throws InterruptedException {
    Set<Fingerprint> urgent = new HashSet<>(Set.of(LOGS.get(2)));
    List<String> steps = new ArrayList<>();
    CheckQueue.Check check =
        (log, yieldPoint) -> {
          steps.add("begin " + LOGS.indexOf(log));
          if (log.equals(LOGS.getFirst())) {
            urgent.add(LOGS.get(3));
          }
          yieldPoint.reached();
          steps.add("end " + LOGS.indexOf(log));
        };

    new CheckQueue(LOGS, urgent::contains, check).run();

    assertThat(String.join(", ", steps))
        .isEqualTo("begin 2, end 2, begin 0, begin 3, end 3, end 0, begin 1, end 1");
  }
}
