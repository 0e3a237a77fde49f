package org.keelrow.keeper.damage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.keelrow.net.PlainFiles;

/**
 * A folder in a data folder, for sets of files that are no longer used. Any may yet be the best
 * copy, so the largest earlier set is kept beside the latest.
 */
public record Aside(Path data, String name) {
  public static final String REPLACED = "replaced";
  public static final String DROPPED = "dropped";
  static final String DAMAGED = "damaged";

  /** Whether a node or keeper has set records aside, and its operator has yet to delete them. */
  public static boolean isAnyIn(Path data) {
    return Stream.of(REPLACED, DROPPED, DAMAGED).map(data::resolve).anyMatch(Files::exists);
  }

  public Path folder() {
    return data.resolve(name);
  }

  /** Moves these parts of the data folder, in order, into the set of this time, and returns it. */
  public Path take(Instant time, List<String> parts) throws IOException {
    return take(time, parts, List.of());
  }

  /** The same, and keeps these earlier sets whatever their size. */
  Path take(Instant time, List<String> parts, List<Path> needed) throws IOException {
    Path set = PlainFiles.createFolder(setOf(time));
    for (String part : parts) {
      if (Files.exists(data.resolve(part))) {
        Files.move(data.resolve(part), set.resolve(part));
        PlainFiles.syncFolder(set);
        PlainFiles.syncFolder(data);
      }
    }
    deleteAllButLargestBefore(set, needed);
    return set;
  }

  /** Deletes a set whose records are in use again, and the folder with the last. */
  public void drop(Path set) throws IOException {
    PlainFiles.deleteTree(set);
    if (sets().isEmpty()) {
      Files.delete(folder());
    }
  }

  Path setOf(Instant time) {
    return folder().resolve(time.toString().replace(':', '-'));
  }

  /** The latest comes first. */
  public List<Path> sets() throws IOException {
    if (Files.notExists(folder())) {
      return List.of();
    }
    try (Stream<Path> sets = Files.list(folder())) {
      return sets.sorted(Comparator.reverseOrder()).toList();
    }
  }

  private void deleteAllButLargestBefore(Path latest, List<Path> needed) throws IOException {
    Map<Path, Long> sizes = new HashMap<>();
    try (Stream<Path> sets = Files.list(folder())) {
      for (Path set :
          sets.filter(each -> !each.equals(latest) && !needed.contains(each)).toList()) {
        try (Stream<Path> files = Files.walk(set)) {
          sizes.put(set, files.mapToLong(file -> file.toFile().length()).sum());
        }
      }
    }
    sizes.entrySet().stream()
        .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
        .skip(1)
        .forEach(set -> PlainFiles.deleteTree(set.getKey()));
  }
}
