package org.keelrow.deploy;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.net.Problem;

/**
 * The processes that have run on a machine. A volume that fails to mount leaves a folder that says
 * nothing of its process, so the supervisor keeps their names outside those folders.
 */
public record Roster(Site site) {
  static final Problem MISSING =
      Problem.fault(
          "folder_empty",
          "has run here, and its folder has lost its files. Mount or restore it, or delete it if the process has gone for good");

  /** Those that must be ready before the machine is. */
  public List<Home> expected() {
    return Stream.concat(site.homes().stream(), missing().stream())
        .sorted(Comparator.comparing(Home::folder))
        .toList();
  }

  /** One that has lost its whole folder, or only its config, was taken away on purpose. */
  List<Home> missing() {
    return names().stream()
        .map(site::home)
        .filter(home -> Files.exists(home.folder(), NOFOLLOW_LINKS))
        .filter(
            home ->
                Stream.of(home.configFile(), home.retiredFile(), home.identityFile())
                    .noneMatch(Files::exists))
        .toList();
  }

  /** For the supervisor. */
  void update() {
    List<String> known = names();
    List<String> running = site.homes().stream().map(Home::name).toList();
    if (!known.containsAll(running)) {
      TextFiles.write(
          file(),
          Stream.concat(known.stream(), running.stream()).distinct().collect(joining("\n")));
    }
  }

  private List<String> names() {
    return TextFiles.lastLines(file()).stream().filter(name -> !name.isBlank()).toList();
  }

  private Path file() {
    return site.folder().resolve("run.processes");
  }
}
