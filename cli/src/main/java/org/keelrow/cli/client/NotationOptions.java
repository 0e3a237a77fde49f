package org.keelrow.cli.client;

import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.keelrow.api.sheet.Accepted;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Numbers;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** For a command that reads a file: what its owner says where the file itself is unclear. */
final class NotationOptions {
  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "point or comma, if the file leaves it unclear what 1,250 means")
  private Optional<Numbers.Mark> mark;

  @Option(
      names = "--accept-line",
      paramLabel = "LINE",
      split = ",",
      description = "A line whose title, caption or remarks stopped a row, and are harmless")
  private Set<Long> lines = new HashSet<>();

  @Option(
      names = "--accept-column",
      paramLabel = "HEADING",
      description =
          "A column that is about something else, even if it says cancelled or names another month")
  private Set<String> columns = new HashSet<>();

  @Option(
      names = "--accept-word",
      paramLabel = "HEADING=WORD",
      description =
          "A cell that the reader does not understand, and that changes nothing. HEADING=* is for free text")
  private Set<String> words = new HashSet<>();

  @Option(
      names = "--layout",
      paramLabel = "FILE",
      description = "Add the options that --save-layout kept in this file")
  private Optional<Path> layout;

  @Option(
      names = "--save-layout",
      paramLabel = "FILE",
      description =
          "Keep the options about how the file is written, but for --accept-line, for the next such file")
  private Optional<Path> saveAs;

  Notation notation() {
    return notation(Optional.empty(), Optional.empty());
  }

  private Notation notation(Optional<Dates.Order> order, Optional<ZoneId> zone) {
    Notation saved = layout.map(SavedLayout::read).orElse(Notation.UNSTATED);
    var all =
        new Notation(
            mark.or(saved::mark),
            order.or(saved::order),
            zone.or(saved::zone),
            new Accepted(
                lines,
                Sets.union(saved.accepted().columns(), columns),
                Sets.union(saved.accepted().words(), words)));
    saveAs.ifPresent(file -> SavedLayout.write(file, all));
    return all;
  }

  /** The same for a file that has dates too. */
  static final class WithDates {
    @Mixin private NotationOptions others;

    @Option(
        names = "--date-order",
        paramLabel = "ORDER",
        description = "day-first, month-first or year-first, if the file leaves 03/04/2030 unclear")
    private Optional<Dates.Order> order;

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "Such as Europe/London, if the file has dates like 2030-05-31T23:00Z")
    private Optional<ZoneId> zone;

    Notation notation() {
      return others.notation(order, zone);
    }
  }
}
