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
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;

/** A spreadsheet that a command takes whole or not at all. */
record SheetFile(Path file, Layout layout, Notation notation) {
  private static final int PROBLEMS_SHOWN = 20;

  /** Gives the reader every row, and then fails if it threw a {@link SheetException} for any. */
  void read(String nothingDone, Consumer<Row> reader) {
    List<String> problems = new ArrayList<>();
    for (Row row : rows()) {
      try {
        reader.accept(row);
      } catch (SheetException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    if (!problems.isEmpty()) {
      throw Failure.refused(
          "%s %s has %s:%n%s"
              .formatted(
                  nothingDone,
                  file,
                  Words.count(problems.size(), "bad row"),
                  problems.stream()
                      .limit(PROBLEMS_SHOWN)
                      .map(problem -> "  " + Words.plain(problem))
                      .collect(joining("\n"))));
    }
  }

  List<Row> rows() {
    return parse(file, bytes -> Sheet.read(bytes, layout, notation));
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
