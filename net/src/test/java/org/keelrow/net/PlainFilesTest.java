package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainFilesTest {
  @TempDir Path folder;

  @Test
  void aLinkStaysAndItsTargetIsReplaced() throws IOException {
    Path target = Files.createDirectory(folder.resolve("secrets")).resolve("keys");
    Path link = Files.createSymbolicLink(folder.resolve("keys"), Path.of("secrets/keys"));
    PrivateFiles.write(link, "in clear");
    PrivateFiles.write(link, "encrypted");
    assertThat(link).isSymbolicLink();
    assertThat(PrivateFiles.read(target)).isEqualTo("encrypted");
  }

  @Test
  void aFileKeepsAModeThatTheUmaskWouldNarrow() throws IOException {
    Path file = Files.createFile(folder.resolve("config"));
    var mode = PosixFilePermissions.fromString("rw-rw-rw-");
    Files.setPosixFilePermissions(file, mode);
    PlainFiles.write(file, new byte[] {1});
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(mode);
  }

  @Test
  void aLinkToAVolumeThatIsAwayIsRefused() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("keys"), Path.of("volume/keys"));
    assertThatThrownBy(() -> PrivateFiles.write(link, "secret"))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(folder.toFile().list()).containsExactly("keys");
  }

  @Test
  void aWriteThatFailsLeavesNoDraft() throws IOException {
    Path taken = Files.createDirectories(folder.resolve("keys/full")).resolveSibling("");
    assertThatThrownBy(() -> PrivateFiles.write(taken, "secret"))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(folder.toFile().list()).containsExactly("keys");
  }

  @Test
  void aFileThatRootReplacesKeepsItsOwner() throws IOException {
    assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a file away");
    Path file = Files.setAttribute(Files.createFile(folder.resolve("keys")), "unix:uid", 1234);
    PrivateFiles.write(file, "secret");
    assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(1234);
  }
}
