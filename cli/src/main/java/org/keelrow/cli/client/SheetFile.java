package org.keelrow.cli.client;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Reading;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;

/** A spreadsheet that a command takes whole or not at all. */
record SheetFile(Path file, Layout layout, Notation notation, Reading reading) {
  private static final int PROBLEMS_SHOWN = 20;

  SheetFile(Path file, Layout layout, Notation notation) {
    this(file, layout, notation, new Reading());
  }

  /**
   * Gives the reader every row, and then fails if it threw a {@link SheetException} for any.
   *
   * @param notes is told what was ignored
   */
  void read(String nothingDone, Consumer<String> notes, Consumer<Row> reader) {
    List<String> problems = new ArrayList<>();
    for (Row row : parse(file, bytes -> Sheet.read(bytes, layout, notation, _ -> false, reading))) {
      try {
        reader.accept(row);
      } catch (SheetException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    if (!problems.isEmpty()) {
      throw Failure.refused(
          "%s %s has %s:%n%s%s"
              .formatted(
                  nothingDone,
                  file,
                  Words.count(problems.size(), "bad row"),
                  problems.stream()
                      .limit(PROBLEMS_SHOWN)
                      .map(problem -> "  " + Words.plain(problem))
                      .collect(joining("\n")),
                  proposal(reading.proposedWords())));
    }
    tellIgnored(reading.ignored(), notes);
  }

  static void tellIgnored(List<String> ignored, Consumer<String> notes) {
    ignored.forEach(line -> notes.accept("Ignored, " + line));
  }

  /** The last lines of a refusal, with the options that settle all that was not understood. */
  static String proposal(List<String> words) {
    if (words.isEmpty()) {
      return "";
    }
    String options =
        words.stream()
            .map(word -> "--accept-word '" + Words.plain(word).replace("'", "'\\''") + "'")
            .collect(joining(" "));
    return "\nIf the cells that are not understood change nothing, add this, and from then on --layout layout.toml:\n  "
        + options
        + " --save-layout layout.toml\nA * in place of a word accepts all that is unknown in a column of free text.";
  }

  static <T> T parse(Path file, Function<byte[], T> parser) {
    try (InputStream in = Files.newInputStream(file)) {
      return parser.apply(in.readNBytes(Sheet.MAX_BYTES + 1));
    } catch (SheetException e) {
      throw Failure.refused(file + ": " + Words.plain(String.valueOf(e.getMessage())));
    } catch (IOException e) {
      throw Failure.refused(file + (Files.exists(file) ? " cannot be read." : " does not exist."));
    }
  }
}
