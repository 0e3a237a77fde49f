package org.keelrow.cli.network;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.deploy.AotCache;
import org.keelrow.deploy.Installation;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Tethered;

/** Runs {@code keelrow train} beside a machine's processes, if they have no cache yet. */
final class FirstTraining {
  /** The machine's own processes start and warm up first. */
  private static final int DELAY_S = 180;

  /** It gives way on the cores, and is the first that Linux kills for memory. */
  private static final String GIVING_WAY =
      "echo 1000 2>/dev/null >/proc/self/oom_score_adj; exec nice -n 15 \"$@\"";

  private FirstTraining() {}

  static void schedule(Site site) {
    delayedExecutor(DELAY_S, SECONDS)
        .execute(
            () -> {
              if (isNeeded(site)) {
                List<String> command = new ArrayList<>(List.of("sh", "-c", GIVING_WAY, "sh"));
                command.addAll(Jvm.command(Resources.LIGHT, "org.keelrow.cli.Keelrow", "train"));
                Tethered.start(command, Redirect.INHERIT, site.folder());
              }
            });
  }

  /** A network for trying things out is not worth the work. */
  private static boolean isNeeded(Site site) {
    return AotCache.isWanted()
        && Installation.current().filter(own -> own.cache().file().isEmpty()).isPresent()
        && site.homes().stream().anyMatch(home -> !home.resources().equals(Resources.LIGHT));
  }
}
