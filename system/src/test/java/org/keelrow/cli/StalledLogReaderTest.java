package org.keelrow.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

class StalledLogReaderTest extends OnAMachineTestBase {
  @Test
  void aSupervisorWhoseOutputNobodyReadsStillRestartsAndStops() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    Home keeper = site.home("keeper-0");
    for (Home other : site.homes()) {
      if (!other.equals(keeper)) {
        Files.delete(other.configFile());
      }
    }
    var run =
        Jvm.command(Resources.LIGHT, Keelrow.class.getName(), "run", "" + folder, "--print-logs");
    Process supervisor = new ProcessBuilder(run).redirectErrorStream(true).start();
    try {
      await("the keeper", () -> RunLock.process(site, keeper).isPresent());
      Files.writeString(keeper.log(), "more than a pipe holds\n".repeat(20_000), APPEND);
      await("the echo", () -> supervisor.getInputStream().available() > 4000);

      ProcessHandle first = RunLock.process(site, keeper).orElseThrow();
      first.destroyForcibly();

      await(
          "a restart",
          () -> RunLock.process(site, keeper).filter(now -> !now.equals(first)).isPresent());
      // Process.destroy would close the pipe too.
      signal("TERM", supervisor.toHandle());
      assertThat(supervisor.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      supervisor.destroy();
    }
  }
}
