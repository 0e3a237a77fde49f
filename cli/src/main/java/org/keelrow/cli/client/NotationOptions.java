package org.keelrow.cli.client;

import java.util.Optional;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Numbers;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** For a command that reads amounts from a file. */
final class NotationOptions {
  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "point or comma, if the file leaves it unclear what 1,250 means")
  private Optional<Numbers.Mark> mark;

  @Mixin private DoubtOptions doubts;

  Notation notation() {
    return doubts.notation(mark, Optional.empty());
  }

  /** The same for a file that has dates too. */
  static final class WithDates {
    @Mixin private NotationOptions numbers;

    @Option(
        names = "--date-order",
        paramLabel = "ORDER",
        description = "day-first, month-first or year-first, if the file leaves 03/04/2030 unclear")
    private Optional<Dates.Order> order;

    Notation notation() {
      return numbers.doubts.notation(numbers.mark, order);
    }
  }
}
