package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

class StripModelTest {
  @Test
  void februaryIsUnwoundFirstIfJanuaryWaitsForItsPublisher() {
    Request.Builder post = Request.newBuilder();
    LocalDate.of(2030, 2, 1)
        .datesUntil(LocalDate.of(2030, 3, 1))
        .forEach(day -> post.getPostFixingsBuilder().addValuesBuilder().setDate(day.toString()));
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).setNumber(1).build();
    Order posted =
        new Order(post.build(), List.of(new Entry("Execute", 1, 1, post.build(), done, "")));
    Forward.Builder terms = Forward.newBuilder().setMonth("2030-Q1").setLots(10).setStep(1);
    terms.setCutOff(100).setLongStop(140).addLaterCutOffs(120).addLaterCutOffs(300);
    StripModel strip = new StripModel(terms.build(), new Fixings(List.of(posted)));

    assertThat(strip.matured(strip.start(), 119)).isEmpty();
    assertThat(strip.matured(strip.start(), 139))
        .map(StripModel::withLots)
        .containsExactly(List.of(0, 2));
    assertThat(strip.matured(strip.start(), 140))
        .map(StripModel::withLots)
        .containsExactly(List.of(0, 2), List.of(2));
  }
}
