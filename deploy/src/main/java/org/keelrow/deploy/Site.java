package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.protocol.chain.Genesis;

/** One machine's share of a network: a folder with the genesis and a {@link Home} a process. */
public record Site(Path folder) {
  public Site {
    folder = folder.toAbsolutePath().normalize();
  }

  public Path genesisFile() {
    return folder.resolve("genesis.bin");
  }

  public boolean exists() {
    return Files.exists(genesisFile());
  }

  public Genesis genesis() {
    return GenesisFile.read(genesisFile());
  }

  public Home home(String process) {
    return new Home(folder.resolve(process));
  }

  /** Its processes, by name. */
  public List<Home> homes() {
    if (!exists()) {
      throw new DeployException("There is no network in " + folder + ".");
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().map(Home::new).filter(h -> Files.exists(h.configFile())).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder, e);
    }
  }
}
