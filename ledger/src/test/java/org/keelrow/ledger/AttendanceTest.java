package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.crypto.Hash;

class AttendanceTest {
  private static final int NODE = 0;
  private static final Map<Integer, Profile> MEMBERS =
      Map.of(7, new Profile("ann", "", process(NODE), null));

  @Test
  void aMemberNeedsThreeDifferentKeepersBesidesItsNode() {
    assertThat(undefended(seeing(NODE, 1, 2), seeing(2))).containsExactly("ann");
    assertThat(undefended(seeing(1, 2), seeing(3))).isEmpty();
  }

  @Test
  void followersDoNotVouchForAnAbsentMemberWhileItsTrueKeepersMayBeRefused() {
    var refusing = new Attendance.Report(List.of(), List.of("10.0.0.9"), false);
    var justStarted = new Attendance.Report(List.of(), List.of(), true);

    assertThat(undefended(seeing(1, 2, 3), refusing)).containsExactly("ann");
    assertThat(undefended(seeing(1, 2, 3), justStarted)).containsExactly("ann");
    assertThat(undefended(seeing(NODE, 1, 2, 3), refusing, justStarted)).isEmpty();
  }

  private static List<String> undefended(Attendance.Report... reports) {
    return Attendance.undefended(MEMBERS, List.of(reports)).parties();
  }

  private static Attendance.Report seeing(int... processes) {
    return new Attendance.Report(
        IntStream.of(processes).mapToObj(one -> new Attendance.Watcher(7, process(one))).toList(),
        List.of(),
        false);
  }

  private static Hash process(int number) {
    return new Hash(0, 0, 0, number);
  }
}
