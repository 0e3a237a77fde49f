package org.keelrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressFileTest {
  @Test
  void itIsReadOnlyWhileItIsWholeAndTheConfigIsNoNewer(@TempDir Path folder) throws IOException {
    Path config = Files.writeString(folder.resolve("config.toml"), "");
    AddressFile file = new AddressFile(folder);
    Optional<URI> address = Optional.of(URI.create("http://127.0.0.1:7401"));
    file.write(address);
    assertThat(file.read(config)).isEqualTo(address);

    Files.writeString(folder.resolve("api.url"), "http://127.0.0.1:74");
    assertThat(file.read(config)).isEmpty();

    file.write(address);
    file.write(Optional.empty());
    assertThat(file.read(config)).isEmpty();

    file.write(address);
    Files.setLastModifiedTime(config, FileTime.fromMillis(System.currentTimeMillis() + 60_000));
    assertThat(file.read(config)).isEmpty();
  }
}
