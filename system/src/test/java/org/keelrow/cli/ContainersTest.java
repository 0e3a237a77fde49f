package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** From another container, a supervisor's id names no process, or a stranger. */
@EnabledOnOs(OS.LINUX)
class ContainersTest extends OnAMachineTestBase {
  @Test
  void commandsWorkAndSignalNoStranger() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    keelrow("up --begin").done();
    ProcessHandle supervisor = RunLock.holder(site).orElseThrow();
    ProcessHandle keeper = RunLock.process(site, site.home("keeper-0")).orElseThrow();
    ProcessHandle node = RunLock.process(site, site.home("alice")).orElseThrow();
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      for (long id : List.of(999_999_999L, stranger.pid())) {
        Files.writeString(folder.resolve("run.lock"), id + "\n");
        assertThat(keelrow("status").out()).contains("ready").doesNotContain("down");
      }
      keelrow("restart keeper-0").done();
      assertThat(keeper.isAlive()).isFalse();
      assertThat(node.isAlive()).isTrue();

      assertThat(keelrow("down").done()).contains("Stopped");
      assertThat(node.isAlive()).isFalse();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
      supervisor.destroy();
    }
  }
}
