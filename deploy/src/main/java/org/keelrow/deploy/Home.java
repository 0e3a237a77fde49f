package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.TomlFiles;

/** The folder of one process. Only {@link #data} holds state; the rest is keys and settings. */
public record Home(Path folder) {
  public String name() {
    return folder.getFileName().toString();
  }

  public Path configFile() {
    return folder.resolve("config.toml");
  }

  public Path resourcesFile() {
    return folder.resolve("jvm.toml");
  }

  public Path identityFile() {
    return folder.resolve("identity.pem");
  }

  public Path keysFile() {
    return folder.resolve("party.keys");
  }

  public Path tokensFile() {
    return folder.resolve("tokens");
  }

  public Path adminTokenFile() {
    return folder.resolve("admin.token");
  }

  public Path data() {
    return folder.resolve("data");
  }

  public Path log() {
    return folder.resolve("output.log");
  }

  public ProcessConfig config() {
    return ProcessConfig.read(configFile());
  }

  public Resources resources() {
    return TomlFiles.read(resourcesFile(), Resources.class);
  }

  /** Where it listens, and who must answer there. */
  public Endpoint endpoint() {
    return new Endpoint(config().listen(), Identity.read(identityFile()).fingerprint());
  }

  /** A node's first token, which acts for every party that it hosts. */
  public String adminToken() {
    return PrivateFiles.read(adminTokenFile()).strip();
  }

  /** The seeds of a node's parties' keys. */
  public List<byte[]> seeds() {
    return PrivateFiles.read(keysFile()).lines().map(HexFormat.of()::parseHex).toList();
  }

  /** The last lines of its log. */
  public String lastWords(int lines) {
    try {
      List<String> all = Files.readAllLines(log());
      return String.join("\n", all.subList(Math.max(0, all.size() - lines), all.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
