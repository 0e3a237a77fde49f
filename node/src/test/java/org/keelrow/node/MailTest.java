package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.message.Message;

class MailTest {
  @ParameterizedTest
  @CsvSource({"0, 6", "200, 5"})
  void aFrameBeginsAsInTheLastReleaseUnlessItsNodeIsBehindUnderEditionSix(long gapMs, int edition) {
    byte[] frame = Mail.beginFrame(Duration.ofMillis(gapMs).toNanos(), edition).toBytes();

    assertThat(frame).containsExactly(Message.FORMAT);
    assertThat(Mail.readPace(new In(frame))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, 150", "3600000, 400"})
  void aNodeThatIsBehindHasItsMailGatheredForABoundedTime(long gapMs, long paceMs) {
    In frame = new In(Mail.beginFrame(Duration.ofMillis(gapMs).toNanos(), 6).toBytes());

    assertThat(Mail.readPace(frame)).hasMillis(paceMs);
    assertThat(frame.isDone()).isTrue();
  }
}
