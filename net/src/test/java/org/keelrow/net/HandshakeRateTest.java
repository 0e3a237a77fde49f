package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeRateTest {
  @Test
  void oneAddressLeavesHalfOfEachTurnToTheOthers() {
    var rate = new HandshakeRate(200);
    InetAddress flood = InetAddress.ofLiteral("192.0.2.0");
    assertThat(IntStream.range(0, 100).filter(_ -> rate.admits(flood, 0))).hasSize(11);
    assertThat(
            IntStream.range(1, 100)
                .filter(i -> rate.admits(InetAddress.ofLiteral("192.0.2." + i), 0)))
        .hasSize(9);
    assertThat(rate.admits(flood, 100_000_000)).isTrue();
  }
}
