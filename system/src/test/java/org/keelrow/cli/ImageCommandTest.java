package org.keelrow.cli;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Beginning;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** The command of the example's container file, with the file modes that Kubernetes gives. */
class ImageCommandTest extends OnAMachineTestBase {
  @Test
  void itServesProbesPrintsLogsFitsItsHeapsAndTakesKeysOfItsGroup(@TempDir Path elsewhere)
      throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    openToTheGroup();
    assertThat(keelrow("status").out()).contains("other users have access");

    int port = ports.next().port();
    var builder = new ProcessBuilder(imagesCommand(port));
    builder.environment().put("KEELROW_GROUP", "" + Files.getAttribute(folder, "unix:gid"));
    Path printed = elsewhere.resolve("out");
    Process run =
        builder
            .redirectOutput(printed.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      await("its health", () -> answer(port, "/health") == 200);
      assertThat(answer(port, "/ready")).as("while its start is held back").isEqualTo(503);
      // As 'up --begin' does in the container, whose environment trusts the group.
      for (Home home : new Beginning(site).homesOf(Beginning.roles(false))) {
        await(home.name(), () -> Beginning.tell(home.config()));
      }
      await("its readiness", () -> answer(port, "/ready") == 200);

      long memoryMb =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 20;
      assertThat(site.homes().stream().mapToLong(home -> heapMb(site, home)).sum())
          .isBetween(memoryMb / 2 - 120, memoryMb / 2 - 100);

      Path keys = site.home("alice").identityFile();
      Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString("rw-rw-r--"));
      assertThat(answer(port, "/ready")).as("while anyone can read a key").isEqualTo(503);
    } finally {
      run.destroy();
      run.waitFor();
    }
    assertThat(Files.readString(printed))
        .containsPattern("(?m)^alice \\S+ INFO Node - Serving")
        .containsPattern("(?m)^keeper-0 \\S+ INFO Service - Stopped");
  }

  private List<String> imagesCommand(int port) throws IOException {
    String line = Files.readAllLines(Path.of("../examples/container/Containerfile")).getLast();
    String words =
        line.substring("CMD ".length())
            .replace("\"keelrow\", ", "")
            .replace("/srv/keelrow/machine", "" + folder)
            .replace("7399", "" + port);
    return Jvm.command(
        Resources.LIGHT,
        Keelrow.class.getName(),
        new ObjectMapper().readValue(words, String[].class));
  }

  private void openToTheGroup() throws IOException {
    try (var files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        var mode = Files.getPosixFilePermissions(file);
        mode.addAll(List.of(GROUP_READ, GROUP_WRITE));
        Files.setPosixFilePermissions(file, mode);
      }
    }
  }

  private static long heapMb(Site site, Home home) {
    String command = RunLock.process(site, home).orElseThrow().info().commandLine().orElseThrow();
    return Long.parseLong(command.replaceFirst("(?s).*? -Xmx(\\d+)m.*", "$1"));
  }

  private static int answer(int port, String path) {
    try {
      var request = URI.create("http://127.0.0.1:" + port + path).toURL().openConnection();
      return ((HttpURLConnection) request).getResponseCode();
    } catch (IOException down) {
      return 0;
    }
  }
}
