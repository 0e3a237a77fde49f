package org.keelrow.cli.client;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Accepted;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Numbers;
import org.keelrow.cli.text.Failure;
import org.keelrow.net.ConfigException;
import org.keelrow.net.TomlFiles;

/** The part of a {@link Notation} that holds for every file from one source, as a TOML file. */
record SavedLayout(
    Numbers.@Nullable Mark decimalMark,
    Dates.@Nullable Order dateOrder,
    @Nullable String timeZone,
    @Nullable Set<String> acceptColumns,
    @Nullable Set<String> acceptWords) {
  static Notation read(Path file) {
    SavedLayout saved = TomlFiles.read(file, SavedLayout.class);
    try {
      return new Notation(
          Optional.ofNullable(saved.decimalMark),
          Optional.ofNullable(saved.dateOrder),
          Optional.ofNullable(saved.timeZone).map(ZoneId::of),
          new Accepted(
              Set.of(),
              requireNonNullElse(saved.acceptColumns, Set.of()),
              requireNonNullElse(saved.acceptWords, Set.of())));
    } catch (DateTimeException noSuchZone) {
      throw Failure.refused(file + ": time_zone must be a zone such as Europe/London.");
    }
  }

  /** It replaces only another layout, so that a slip in a command cannot destroy the export. */
  static void write(Path file, Notation notation) {
    if (Files.exists(file)) {
      try {
        var _ = TomlFiles.read(file, SavedLayout.class);
      } catch (ConfigException other) {
        throw Failure.refused(file + " is not a layout, so it was left as it is.");
      }
    }
    TomlFiles.write(
        file,
        new SavedLayout(
            notation.mark().orElse(null),
            notation.order().orElse(null),
            notation.zone().map(ZoneId::getId).orElse(null),
            new TreeSet<>(notation.accepted().columns()),
            new TreeSet<>(notation.accepted().words())));
  }
}
