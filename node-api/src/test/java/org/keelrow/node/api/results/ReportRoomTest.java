package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.ErrorCode;

class ReportRoomTest {
  private static final long MB = 1 << 20;

  private final ReportRoom room = new ReportRoom(400 * MB);

  @Test
  void aReportThatCouldNeverFitIsToldSo() {
    assertThat(refusalOf(room.new Claim(), 110 * MB)).isEqualTo(ErrorCode.NO_CAPACITY);
  }

  @Test
  void ofTwoLargeOnesTheSecondGivesWayButASmallOneGoesOn() {
    ReportRoom.Claim first = room.new Claim();
    ReportRoom.Claim second = room.new Claim();
    first.add(60 * MB);
    second.add(40 * MB);

    assertThat(refusalOf(second, 20 * MB)).isEqualTo(ErrorCode.OVERLOADED);
    first.add(43 * MB);
    room.new Claim().add(4 * MB);
    assertThat(refusalOf(room.new Claim(), 5 * MB)).isEqualTo(ErrorCode.OVERLOADED);

    first.close();
    room.new Claim().add(100 * MB);
  }

  private static ErrorCode refusalOf(ReportRoom.Claim claim, long bytes) {
    return catchThrowableOfType(ReportRoom.Full.class, () -> claim.add(bytes)).refusal().code();
  }
}
