package org.keelrow.protocol.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;

class AlarmTest {
  private static final String LARGEST = "ffffffffffffffff7f";
  private static final Blob SUBJECT = new Blob(new byte[] {1});

  @Test
  void oneThatCannotBeUsedCostsNoneThatFollows() {
    for (String unusable :
        List.of(
            "00 0107 05 02 40",
            "8002" + "01".repeat(256) + "0107 05 02 40",
            "0101 8110" + "07".repeat(2049) + "05 02 40",
            "0101 01" + LARGEST + "05 02 40",
            "0101 0107 05" + LARGEST + "40",
            "0101 0107 05 02" + LARGEST)) {
      In in = reading(unusable + "0101 0107 05 02 40");

      assertThat(Alarm.read(in)).isEmpty();
      assertThat(in.rest(Alarm::read))
          .contains(new Alarm(SUBJECT, List.of(7), new Given(5, 2), 64));
    }
  }

  /** A replica of 0.9.0 caps none. */
  @Test
  void anyRankIsRead() {
    assertThat(reading("0101 0107" + LARGEST + "02 40").rest(Alarm::read))
        .contains(new Alarm(SUBJECT, List.of(7), new Given(Long.MAX_VALUE, 2), 64));
  }

  private static In reading(String hex) {
    return new In(HexFormat.of().parseHex(hex.replace(" ", "")));
  }
}
