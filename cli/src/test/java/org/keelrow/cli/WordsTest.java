package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Forward;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Words;

class WordsTest {
  @Test
  void numbersAreGroupedInThousands() {
    LongStream.of(0, 7, -999, 1000, -1000, 123_456, -1_234_567, Long.MIN_VALUE, Long.MAX_VALUE)
        .forEach(n -> assertThat(Words.number(n)).isEqualTo(String.format(Locale.US, "%,d", n)));
    assertThat(Dollars.of(-100_000_000)).isEqualTo("-$1,000,000.00");
    assertThat(Dollars.of(0)).isEqualTo("$0.00");
    assertThat(Dollars.price(123_456_789, Forward.Unit.TONNE)).isEqualTo("$1,234.56789");
  }

  @Test
  void anotherPartysTextCannotMoveTheCursor() {
    assertThat(Words.plain("a\033[2J\n\177\u202eé")).isEqualTo("a?[2J???é");
  }
}
