package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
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
    return homesWith(Home::configFile);
  }

  /** The processes that others have replaced. */
  List<Home> retired() {
    return homesWith(Home::retiredFile);
  }

  private List<Home> homesWith(Function<Home, Path> file) {
    if (!exists()) {
      throw new DeployException("There is no network in " + folder + ".");
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().map(Home::new).filter(h -> Files.exists(file.apply(h))).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder, e);
    }
  }
}
