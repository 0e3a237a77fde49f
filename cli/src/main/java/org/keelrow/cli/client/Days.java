package org.keelrow.cli.client;

import java.time.LocalDate;
import java.util.Optional;
import picocli.CommandLine.Option;

/** A range of days. Each end is in the API's form, and empty if it is open. */
final class Days {
  @Option(names = "--from", paramLabel = "YYYY-MM-DD", description = "The first day, in UTC")
  private Optional<LocalDate> from;

  @Option(names = "--to", paramLabel = "YYYY-MM-DD", description = "The last day, in UTC")
  private Optional<LocalDate> to;

  String from() {
    return from.map(LocalDate::toString).orElse("");
  }

  String to() {
    return to.map(LocalDate::toString).orElse("");
  }
}
