package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.sheet.Accepted;
import org.keelrow.api.sheet.Notation;
import org.keelrow.cli.text.Failure;

/** An accepted file with one cell changed reads differently, is refused, or names that cell. */
class OneCellChangedTest {
  private static final List<String> TEXTS =
      List.of(
          "zzz",
          "off?",
          "91",
          "0",
          "x",
          "Quarter",
          "P5TC",
          "C5*",
          "sell",
          "WS",
          "tonne",
          "Q3-30",
          "2030-09-30",
          "EUR",
          "✓");
  private static final Notation FREE_NOTES =
      new Notation(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          new Accepted(Set.of(), Set.of(), Set.of("note=*")));

  @TempDir Path folder;

  @Test
  void inACurve() throws IOException {
    for (Set<String> only : List.of(Set.<String>of(), Set.of("C5"))) {
      check(
          """
          Closing prices
          date,route,period,price,unit,tenor,days,end,status,ccy,previous,exchange,note,other
          2030-03-04,C5,Apr-30,200,day,Month,30,2030-04-30,final,USD,190,SGX,thin,
          2030-03-04,C5,May-30,210,day,1M,31,2030-05-31,final,USD,205,SGX,,
          """,
          (file, notes) ->
              CurveFile.read(file, FREE_NOTES, Optional.empty(), Optional.empty(), only, notes)
                  .build());
    }
  }

  @Test
  void inFixings() throws IOException {
    check(
        """
        Daily values
        index,date,value,unit,route,month,type,change,note,other
        C5,2030-03-04,200,day,C5,Mar-30,spot,-3,thin,
        """,
        (file, notes) -> FixingsFile.read(file, FREE_NOTES, Optional.empty(), notes));
  }

  /** The file's second line is its header. */
  private void check(String clean, BiFunction<Path, Consumer<String>, Object> reader)
      throws IOException {
    Path file = folder.resolve("file.csv");
    Object read = reader.apply(Files.writeString(file, clean), _ -> {});
    List<String> lines = clean.lines().toList();
    int named = 0;
    for (String line : lines.stream().filter(one -> !one.equals(lines.get(1))).toList()) {
      for (int place = 0; place < line.split(",", -1).length; place++) {
        for (String text : TEXTS) {
          String[] cells = line.split(",", -1);
          cells[place] = text;
          String changed = clean.replace(line, String.join(",", cells));
          List<String> notes = new ArrayList<>();
          try {
            if (reader.apply(Files.writeString(file, changed), notes::add).equals(read)) {
              assertThat(notes).as(changed).anyMatch(note -> note.contains("'" + text + "'"));
              named++;
            }
          } catch (Failure refused) {
            assertThat(refused).as(changed).hasMessageMatching("(?is).*line \\d.*");
          }
        }
      }
    }
    assertThat(named).isPositive();
  }
}
