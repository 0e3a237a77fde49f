package org.keelrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressFileTest {
  @Test
  void aScriptThatReadsItWhileTheNodeStartsGetsAWholeAddress(@TempDir Path folder)
      throws Exception {
    AddressFile file = new AddressFile(folder);
    Optional<URI> address = Optional.of(URI.create("http://127.0.0.1:7401"));
    file.write(address);
    try (var node = Executors.newSingleThreadExecutor()) {
      var starts =
          node.submit(
              () -> {
                for (int i = 0; i < 500; i++) {
                  file.write(address);
                }
                return address;
              });
      do {
        assertThat(Files.readString(folder.resolve("api.url")))
            .isEqualTo("http://127.0.0.1:7401\n");
      } while (!starts.isDone());
      starts.get();
    }
  }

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
