package org.keelrow.deploy;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import org.keelrow.net.PlainFiles;

/**
 * Makes a process's folder whole or not at all. It is written in a site of its own, which works
 * because a config's paths are relative. Closing deletes whatever was not finished.
 */
record Draft(Site site, String name, Home target) implements AutoCloseable {
  /** It clears away the draft of a command that was killed. */
  static Draft in(Site machine, String name) {
    Home target = machine.home(name);
    if (Files.exists(target.folder())) {
      throw new DeployException(
          machine.folder() + " already has a process called " + name + ", so nothing was changed.");
    }
    Site site =
        new Site(machine.folder().resolve(".draft-" + Integer.toHexString(name.hashCode())));
    Folders.delete(site.folder());
    return new Draft(site, name, target);
  }

  Home home() {
    return site.home(name);
  }

  Home finish() {
    try {
      Files.move(home().folder(), target.folder(), ATOMIC_MOVE);
      PlainFiles.syncFolder(target.folder().resolveSibling("."));
      return target;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make " + target.folder(), e);
    }
  }

  @Override
  public void close() {
    Folders.delete(site.folder());
  }
}
