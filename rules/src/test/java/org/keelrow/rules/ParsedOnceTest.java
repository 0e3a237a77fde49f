package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;

class ParsedOnceTest {
  private final List<Blob> parsed = new ArrayList<>();
  private final ParsedOnce<Integer> parser =
      new ParsedOnce<>(
          params -> {
            parsed.add(params);
            return In.decode(params.bytes(), In::u8);
          });

  @Test
  void parsesAgainOnlyWhatDiffers() {
    assertThat(List.of(blob(1), blob(1), blob(2), blob(2))).map(parser).containsExactly(1, 1, 2, 2);
    assertThat(parsed).containsExactly(blob(1), blob(2));
  }

  @Test
  void refusesBadParametersEveryTime() {
    assertThat(parser.apply(blob(1))).isEqualTo(1);
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> parser.apply(Blob.EMPTY)).isInstanceOf(Malformed.class);
    }
    assertThat(parser.apply(blob(1))).isEqualTo(1);
  }

  private static Blob blob(int value) {
    return new Blob(new byte[] {(byte) value});
  }
}
