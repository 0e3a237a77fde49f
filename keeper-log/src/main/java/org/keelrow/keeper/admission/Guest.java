package org.keelrow.keeper.admission;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.codec.In;

/**
 * A node that a keeper has admitted by itself. Each has a file beside the keeper's config, so that
 * a keeper on an empty disk copies the log of a node that is switched off.
 *
 * @param account the party whose listing vouched for the node
 * @param application what it signed, in hex, for any of its keepers that has lost its own file
 */
public record Guest(
    @JsonProperty(required = true) int account,
    @JsonProperty(required = true) Served node,
    @Nullable String application) {
  private static final String FOLDER = "admitted";

  public Guest {
    var _ = decode(application);
  }

  public Guest(int account, Served node) {
    this(account, node, null);
  }

  public static Guest of(int account, Served node, Application application) {
    return new Guest(
        account, node, HexFormat.of().formatHex(application.withKeepers(List.of()).encode()));
  }

  /** Null for one that release 0.7 admitted. */
  public @Nullable Application applicationFor(List<Endpoint> keepers) {
    return decode(application) instanceof Application signed ? signed.withKeepers(keepers) : null;
  }

  /** Those of the keeper in this folder, also any that it now refuses. */
  public static List<Guest> allIn(Path home) {
    if (!Files.isDirectory(home.resolve(FOLDER))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(home.resolve(FOLDER))) {
      return files
          .filter(file -> file.toString().endsWith(".toml"))
          .sorted()
          .map(file -> TomlFiles.read(file, Guest.class))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + home.resolve(FOLDER), e);
    }
  }

  public void writeIn(Path home) {
    TomlFiles.write(home.resolve(FOLDER).resolve(account + ".toml"), this);
  }

  private static @Nullable Application decode(@Nullable String hex) {
    return hex == null ? null : In.decode(HexFormat.of().parseHex(hex), Application::parse);
  }
}
