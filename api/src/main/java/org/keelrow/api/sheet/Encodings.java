package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A file's text, which must all be in one of UTF-8, UTF-16 and Windows-1252. */
final class Encodings {
  private static final char UNREADABLE = '\uFFFD';
  private static final CharMatcher ACCENT =
      CharMatcher.ascii().or(CharMatcher.is(UNREADABLE)).negate();

  /** In UTF-16, every other byte of such text would be 0. */
  private static final Pattern BYTE_FOR_A_LETTER = Pattern.compile("[\\t -~]{24}");

  private Encodings() {}

  static String textOf(byte[] file) {
    int start = file.length < 2 ? 0 : ByteBuffer.wrap(file).getChar();
    if (start == 0xFEFF || start == 0xFFFE) {
      Matcher other = BYTE_FOR_A_LETTER.matcher(new String(file, ISO_8859_1));
      if (other.find()) {
        throw mixed("UTF-16", "", new String(file, 0, other.start(), UTF_16));
      }
      return new String(file, UTF_16);
    }
    if (start == ('P' << 8 | 'K') && file.length > 2 && file[2] == 3) {
      throw new SheetException("the file is a workbook; save it as CSV");
    }
    String text = new String(file, UTF_8);
    if (Utf8.isWellFormed(file)) {
      return text.replace("\uFEFF", "");
    }
    int accent = ACCENT.indexIn(text);
    if (accent >= 0) {
      throw mixed("UTF-8", text.substring(0, accent), text.substring(0, text.indexOf(UNREADABLE)));
    }
    return new String(file, Charset.forName("windows-1252"));
  }

  private static SheetException mixed(String encoding, String beforeGood, String beforeBad) {
    return new SheetException(
        "the file mixes encodings: line %d has %s, and line %d has bytes that are not; retype those, and save it as UTF-8"
            .formatted(lineAfter(beforeGood), encoding, lineAfter(beforeBad)));
  }

  private static long lineAfter(String text) {
    return (text + " ").lines().count();
  }
}
