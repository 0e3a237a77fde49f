package org.keelrow.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Installation;
import org.keelrow.drill.run.DrillException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code keelrow train}. */
@Command(
    name = "train",
    description = "Make the cache with which replicas, keepers and nodes start quickly.")
public final class TrainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Installation installation =
        Installation.current()
            .orElseThrow(() -> new DeployException("Run this through the keelrow script."));
    Progress progress = new Progress(spec.commandLine().getErr());
    try {
      Path cache = Training.ensure(installation, progress);
      spec.commandLine().getOut().println("The cache is " + cache);
      return 0;
    } catch (DrillException e) {
      progress.accept("The training failed. " + e.getMessage());
      return 1;
    }
  }
}
