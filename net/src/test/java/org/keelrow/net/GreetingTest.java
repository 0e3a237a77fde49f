package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GreetingTest {
  @Test
  void itsBytesAreFrozen() throws ProtocolException {
    byte[] bytes = HexFormat.of().parseHex("4b52000400050006302e31302e3000000000000000000000");
    var greeting = new Greeting(5, 6, "0.10.0");

    assertThat(greeting.bytes()).isEqualTo(bytes);
    assertThat(Greeting.take(ByteBuffer.wrap(bytes))).isEqualTo(greeting);
    assertThat(Greeting.take(ByteBuffer.wrap(bytes, 0, bytes.length - 1))).isNull();
    assertThat(Greeting.take(ByteBuffer.wrap(bytes.clone()).put(3, (byte) 3)))
        .isEqualTo(Greeting.OF_080);
  }

  @ParameterizedTest
  @CsvSource({"5, 5, 5, 6, true", "5, 6, 6, 6, true", "5, 5, 6, 6, false", "1, 5, 1, 4, false"})
  void twoReleasesTalkUntilAnEditionThatOneLacksIsInForce(
      int lowest, int highest, int otherLowest, int otherHighest, boolean talk) {
    var one = new Greeting(lowest, highest, "one");
    var other = new Greeting(otherLowest, otherHighest, "other");

    assertThat(one.sharesAnEditionWith(other)).isEqualTo(talk);
    assertThat(other.sharesAnEditionWith(one)).isEqualTo(talk);
  }

  @Test
  void eachEndSaysWhichMustUpgrade() {
    var old = new Greeting(5, 5, "0.9.0");
    var next = new Greeting(6, 6, "0.10.0");

    assertThat(next.refusalOf(old)).isEqualTo("the peer runs release 0.9.0, and must upgrade");
    assertThat(old.refusalOf(next))
        .isEqualTo("the peer follows edition 6, so upgrade this process");
  }

  @Test
  void aPeersNameForItsReleaseIsSafeToPrint() throws ProtocolException {
    byte[] bytes = new Greeting(5, 5, "1.0\u001b[2J\n").bytes();

    assertThat(Greeting.take(ByteBuffer.wrap(bytes))).isEqualTo(new Greeting(5, 5, "1.02J"));
  }
}
