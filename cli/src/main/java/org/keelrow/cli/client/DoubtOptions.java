package org.keelrow.cli.client;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.keelrow.api.sheet.Accepted;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Numbers;
import picocli.CommandLine.Option;

/** For a command that reads a file whose titles, captions or remarks can put its rows in doubt. */
final class DoubtOptions {
  @Option(
      names = "--accept-line",
      paramLabel = "LINE",
      split = ",",
      description = "A line whose title, caption or remarks raised a doubt, and are harmless")
  private Set<Long> lines = new HashSet<>();

  @Option(
      names = "--accept-column",
      paramLabel = "HEADING",
      description = "A column whose remarks are all harmless, whatever they say")
  private Set<String> columns = new HashSet<>();

  Notation notation(Optional<Numbers.Mark> mark, Optional<Dates.Order> order) {
    return new Notation(mark, order, new Accepted(Set.copyOf(lines), Set.copyOf(columns)));
  }
}
