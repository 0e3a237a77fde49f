package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** What is too large is refused for good, and what can be split is. */
@Timeout(120)
class LargeRequestsTest extends ScriptedApiTestBase {
  private static final String HUGE = "x".repeat(9 << 20);

  @Test
  void aBatchWithMoreFieldsThanAMessageTakesIsSplit() throws Exception {
    Request.Builder post = Request.newBuilder().setParty("bob").setRequestId("r");
    for (int day = 0; day < 1000; day++) {
      String date = LocalDate.ofEpochDay(day).toString();
      post.getPostFixingsBuilder().addValuesBuilder().setIndex("A").setDate(date).setValue(1);
    }
    Collector heard = new Collector();
    try (CommandStream stream = operator.stream(heard)) {
      stream.send(Collections.nCopies(80, post.build()));
    }
    assertThat(heard.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(heard.results).hasSize(80).allMatch(one -> one.getOutcome() == Result.Outcome.DONE);
  }

  @Test
  void aRequestPastEveryLimitIsInvalidAndNotWorthRepeating() throws Exception {
    Request huge = mark(HUGE).build();
    assertRefused(ErrorCode.INVALID, () -> operator.execute(huge, Duration.ZERO));
    var answer = http("/keelrow.v1.Keelrow/Execute", host.operatorToken(), HUGE);
    assertThat(answer.body()).contains("INVALID");
  }
}
