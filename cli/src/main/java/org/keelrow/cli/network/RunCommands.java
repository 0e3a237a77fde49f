package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.Optional;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Readiness;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Supervisor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Keeping a machine's share running. */
public final class RunCommands {
  @Command(description = "Run a machine's processes in the foreground, and restart what dies")
  void run(@Parameters(paramLabel = "DIR", description = "The machine's folder") Path folder)
      throws InterruptedException {
    Supervisor supervisor = new Supervisor(new Site(folder));
    Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stop));
    supervisor.run();
  }

  @Command(
      description =
          "Restart one process, so that it reads its config again, and wait until it serves")
  void restart(
      @Parameters(paramLabel = "PROCESS", description = "As 'keelrow status' names it") String name,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    if (!restartIfRunning(folder.existing(), folder.home(name))) {
      throw Failure.refused(name + " is not running. See 'keelrow status'.");
    }
    screen.say(name + " is serving again.");
  }

  /** Returns whether it was running, once its successor serves. */
  static boolean restartIfRunning(Site site, Home home) {
    Optional<ProcessHandle> old = RunLock.process(site, home);
    if (old.isEmpty()) {
      return false;
    }
    old.get().destroy();
    try (Readiness readiness = new Readiness(site)) {
      var config = home.config();
      Background.await(
          () ->
              RunLock.process(site, home).filter(now -> !now.equals(old.get())).isPresent()
                  && readiness.isReady(config),
          Background.START_PATIENCE,
          home.name() + " is not serving yet, and goes on trying. See " + home.log() + ".");
    }
    return true;
  }
}
