package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** The judge's reading of "Which values count" in docs/reference/forward.md. */
class FixingsTest {
  private static final Forward FORWARD =
      Forward.newBuilder()
          .addDates("first")
          .addDates("second")
          .setCutOff(100)
          .setCorrectionBlocks(10)
          .setLongStop(200)
          .build();

  private final List<Order> posts = new ArrayList<>();

  @Test
  void aSlipInTheLastBlockWaitsForItsCorrection() {
    post("first", 2000, 50);
    post("second", 200, 99);
    post("second", 2100, 105);
    post("first", 9000, 115);
    assertThat(new Fixings(posts).maturity(FORWARD)).isEqualTo(115);
    assertThat(new Fixings(posts).valuesThatCount(FORWARD)).containsExactly(2000L, 2100L);
  }

  @Test
  void theLongStopTakesWhatHasStood() {
    post("first", 2000, 50);
    post("first", 200, 191);
    assertThat(new Fixings(posts).maturity(FORWARD)).isEqualTo(200);
    assertThat(new Fixings(posts).valuesThatCount(FORWARD)).containsExactly(2000L);
  }

  private void post(String date, long value, long height) {
    Request.Builder request = Request.newBuilder();
    request.getPostFixingsBuilder().addValuesBuilder().setDate(date).setValue(value);
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).setNumber(height).build();
    Entry entry = new Entry("Execute", height, height, request.build(), done, "");
    posts.add(new Order(request.build(), List.of(entry)));
  }
}
