package org.keelrow.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Installation;
import org.keelrow.drill.run.DrillException;
import org.keelrow.rig.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code keelrow train}. */
@Command(
    name = "train",
    description = "Make the cache with which replicas, keepers and nodes start quickly.",
    footer = {
      "%nTo spare other hosts this work, run it on one, and copy its whole installation"
          + " to those that have the same JDK. Keep the files' times, unless the service's"
          + " user owns them. Any added rules must be at the same path on each host.",
      "%nThe cache is 'lib/servers-HASH.aot', of about 120 MB. If 'lib' cannot be written it"
          + " goes to '~/.cache/keelrow', so give the service's user a home. You can delete it"
          + " at any time. A damaged one is ignored, with '[aot]' lines in the log."
    })
public final class TrainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Installation installation =
        Installation.current()
            .orElseThrow(() -> new DeployException("Run this through the keelrow script."));
    Progress progress = new Progress();
    Consumer<String> log = line -> progress.print(spec.commandLine().getErr(), line);
    try {
      Path cache = Training.ensure(installation, log);
      spec.commandLine().getOut().println("The cache is " + cache);
      return 0;
    } catch (DrillException e) {
      log.accept("The training failed. " + e.getMessage());
      return 1;
    }
  }
}
