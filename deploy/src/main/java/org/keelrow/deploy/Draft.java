package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.net.PlainFiles;

/**
 * Makes a process's folder whole or not at all. It is written in a site of its own, which works
 * because a config's paths are relative. Closing deletes whatever was not finished.
 *
 * <p>An empty folder may be a volume, which cannot be replaced. So it holds its own draft, and gets
 * its files one by one. The config comes last, since it makes the folder a process's. Until then,
 * the files that the draft lists are its own, wherever they are.
 */
record Draft(Site site, String name, Home target) implements AutoCloseable {
  /** It clears away the draft of a command that was killed. */
  static Draft in(Site machine, String name) {
    Home target = machine.home(name);
    String draft = ".draft-" + Integer.toHexString(name.hashCode());
    boolean exists = Files.exists(target.folder());
    Site site = new Site((exists ? target.folder() : machine.folder()).resolve(draft));
    Draft fresh = new Draft(site, name, target);
    Set<String> allowed = new HashSet<>(fresh.unfinishedFiles());
    allowed.addAll(List.of(draft, "lost+found"));
    if (exists && !holdsOnly(target.folder(), allowed)) {
      throw new DeployException(
          machine.folder() + " already has a process called " + name + ", so nothing was changed.");
    }
    fresh.close();
    return fresh;
  }

  Home home() {
    return site.home(name);
  }

  Home finish() {
    try {
      if (site.folder().startsWith(target.folder())) {
        List<String> names =
            filesIn(home().folder()).stream()
                .filter(file -> !file.equals(home().configFile()))
                .map(file -> file.getFileName().toString())
                .toList();
        PlainFiles.write(listFile(), String.join("\n", names).getBytes(UTF_8));
        for (String file : names) {
          Files.move(home().folder().resolve(file), target.folder().resolve(file));
        }
        PlainFiles.syncFolder(target.folder());
        moveLast(home().configFile(), target.configFile());
      } else {
        moveLast(home().folder(), target.folder());
      }
      return target;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make " + target.folder(), e);
    }
  }

  @Override
  public void close() {
    unfinishedFiles().forEach(file -> Folders.delete(target.folder().resolve(file)));
    Folders.delete(site.folder());
  }

  private Path listFile() {
    return site.folder().resolve(".moved");
  }

  /** The names of what it has moved into a folder that never became a process's. */
  private List<String> unfinishedFiles() {
    try {
      return Files.exists(listFile()) && Files.exists(home().configFile())
          ? Files.readAllLines(listFile()).stream()
              .filter(file -> Files.notExists(home().folder().resolve(file)))
              .toList()
          : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + listFile(), e);
    }
  }

  private static void moveLast(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    PlainFiles.syncFolder(to.resolveSibling("."));
  }

  private static boolean holdsOnly(Path folder, Set<String> names) {
    return Files.isDirectory(folder)
        && filesIn(folder).stream().allMatch(file -> names.contains(file.getFileName().toString()));
  }

  private static List<Path> filesIn(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder, e);
    }
  }
}
