package org.keelrow.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/** The list that a node's config gave up while this data folder was empty. */
public record FormerKeepers(Path data) {
  private static final int FORMAT = 1;

  /** The first list stays, since the log cannot have moved to a later one. */
  public void note(Membership list) {
    if (Files.notExists(file())) {
      PlainFiles.write(file(), new Out().u8(FORMAT).put(list).toBytes());
    }
  }

  public Membership read() {
    try {
      return In.decode(Files.readAllBytes(file()), in -> Membership.read(in.format(FORMAT)));
    } catch (NoSuchFileException none) {
      return Membership.NONE;
    } catch (Malformed damaged) {
      throw new ConfigException(
          file(),
          "is damaged. Delete it, put the earlier keepers back in the config, and run"
              + " 'keelrow keeper use' again");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file(), e);
    }
  }

  public Path file() {
    return data.resolve("former-keepers");
  }
}
