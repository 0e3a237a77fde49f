package org.keelrow.deploy;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.keelrow.net.PlainFiles;

/**
 * Makes a process's folder whole or not at all. It is written in a site of its own, which works
 * because a config's paths are relative. Closing deletes whatever was not finished.
 *
 * <p>An empty folder may be a volume, which cannot be replaced. So it holds its own draft, and gets
 * its files one by one. The config comes last, since it makes the folder a process's.
 */
record Draft(Site site, String name, Home target) implements AutoCloseable {
  /** It clears away the draft of a command that was killed. */
  static Draft in(Site machine, String name) {
    Home target = machine.home(name);
    String draft = ".draft-" + Integer.toHexString(name.hashCode());
    boolean exists = Files.exists(target.folder());
    if (exists && !holdsOnly(target.folder(), Set.of(draft, "lost+found"))) {
      throw new DeployException(
          machine.folder() + " already has a process called " + name + ", so nothing was changed.");
    }
    Site site = new Site((exists ? target.folder() : machine.folder()).resolve(draft));
    Folders.delete(site.folder());
    return new Draft(site, name, target);
  }

  Home home() {
    return site.home(name);
  }

  Home finish() {
    try {
      if (site.folder().startsWith(target.folder())) {
        for (Path file : filesIn(home().folder())) {
          if (!file.equals(home().configFile())) {
            Files.move(file, target.folder().resolve(file.getFileName()));
          }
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
    Folders.delete(site.folder());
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
