package org.keelrow.cli;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;

class JdkUpdateTest extends OnAMachineTestBase {
  private static final Path JDK = Path.of(System.getProperty("java.home"));

  @Test
  void aSupervisorStartsProcessesAfterItsJdkIsUpdatedOrMoved() throws Exception {
    Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    Path jdk = ownJdk();
    Path launcher = folder.resolve("launcher");
    List<String> run =
        new ArrayList<>(
            Jvm.command(Resources.LIGHT, Keelrow.class.getName(), "run", folder.toString()));
    run.set(0, jdk.resolve("bin/java").toString());
    var supervisor = new ProcessBuilder(run).redirectErrorStream(true);
    supervisor.environment().put("KEELROW_LAUNCHER", launcher.toString());
    supervisor.environment().put("JAVA_HOME", JDK.toString());
    supervisor.redirectOutput(folder.resolve("run.log").toFile()).start();
    begin();
    awaitStatus(0, "ready");

    // One of another version would refuse the supervisor, which comes to the same.
    Files.delete(jdk.resolve("lib/jspawnhelper"));
    keelrow("restart keeper-0").done();

    Files.move(jdk, folder.resolve("gone"));
    awaitStatus(4, "has gone, and no other JDK 25 is found. [cannot_start]");
    assertThat(keelrow("restart keeper-0").failed(1)).contains("left as it is");

    Files.copy(Path.of("../keelrow"), launcher, COPY_ATTRIBUTES);
    awaitStatus(0, "ready");
    keelrow("restart keeper-0").done();
  }

  /** A JVM finds its folder by where three of its files really are. The rest can be links. */
  private Path ownJdk() throws IOException {
    Path own = folder.resolve("jdk");
    try (Stream<Path> files = Files.walk(JDK)) {
      for (Path file : files.toList()) {
        Path copy = own.resolve(JDK.relativize(file));
        if (Files.isDirectory(file)) {
          Files.createDirectories(copy);
        } else if (file.getFileName().toString().matches("java|libjli\\..*|libjvm\\..*")) {
          Files.copy(file, copy, COPY_ATTRIBUTES);
        } else {
          Files.createSymbolicLink(copy, file);
        }
      }
    }
    return own;
  }
}
