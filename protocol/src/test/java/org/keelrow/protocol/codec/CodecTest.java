package org.keelrow.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Property
  void numbersAndTextRoundTrip(
      @ForAll long any,
      @ForAll @LongRange(min = 0, max = 1L << 62) long count,
      @ForAll String text) {
    In in = new In(new Out().signed(any).i64(any).count(count).text(text).toBytes());
    assertThat(List.of(in.signed(), in.i64(), in.count())).containsExactly(any, any, count);
    assertThat(in.text(Integer.MAX_VALUE)).isEqualTo(text);
    assertThat(in.isDone()).isTrue();
  }

  @Test
  void refusesEverySecondSpellingAndEveryOverrun() {
    refuses("8000", In::count);
    refuses("ffffffffffffffffff02", In::signed);
    refuses("ffffffffffffffffffff01", In::signed);
    refuses("ffffffffffffffffff01", In::count);
    refuses("8080808008", In::id);
    refuses("02", In::flag);
    refuses("0100", In::count);
    refuses("02c080", in -> in.text(9));
    refuses("ffffffff07", in -> in.bytes(Integer.MAX_VALUE));
    refuses("ffffffff07", in -> in.list(Integer.MAX_VALUE, In::u8));
  }

  @Test
  void noTestCanWriteACountThatNoReaderTakes() {
    assertThatThrownBy(() -> new Out().count(In.MAX_COUNT + 1)).isInstanceOf(AssertionError.class);
  }

  @Test
  void namesBothFormatsWhenOneIsUnknown() {
    assertThatThrownBy(() -> new In(new byte[] {2}).format(1))
        .hasMessage("format 2, but this release reads format 1");
  }

  private static void refuses(String hex, Function<In, ?> reader) {
    assertThatThrownBy(() -> In.decode(HexFormat.of().parseHex(hex), reader))
        .isInstanceOf(Malformed.class);
  }
}
