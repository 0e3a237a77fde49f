package org.keelrow.drill;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Folders;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioException;
import org.keelrow.drill.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelrow drill}. It exits 0 after a clean audit, 2 for bad input, and otherwise 1. */
@Command(
    name = "drill",
    description = "Start a network as a scenario describes it, load it, break it and audit it.")
public final class DrillCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The scenario, a TOML file.")
  private Path file;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report here, as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiply traders, hubs, contracts and rates by X.")
  private double scale = 1;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Size the processes for N cores (default: all of this machine's).")
  private int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--work",
      paramLabel = "FOLDER",
      description = "Run in this new folder, and keep the processes' logs there.")
  private @Nullable Path work;

  private final long started = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = readInput();
    Path folder =
        work == null ? Files.createTempDirectory("keelrow-drill-") : Files.createDirectories(work);
    CompletableFuture<Boolean> ended = interruptOnShutdown();
    try {
      return perform(scenario, folder) ? 0 : 1;
    } finally {
      ended.complete(true);
    }
  }

  private boolean perform(Scenario scenario, Path folder) throws IOException {
    boolean clean = false;
    try {
      ObjectNode report = Drill.run(scenario, folder, cores, this::log);
      if (reportFile != null) {
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
      }
      Summaries.whole(report).forEach(spec.commandLine().getOut()::println);
      clean = Drill.isClean(report);
      spec.commandLine()
          .getOut()
          .println(clean ? "The audit is clean." : "The audit found violations.");
    } catch (DrillException | DeployException e) {
      log("The drill failed. " + e.getMessage());
    } catch (CancellationException e) {
      log("The drill was stopped.");
    }
    if (clean && work == null) {
      Folders.delete(folder);
    } else {
      log("The processes' logs are in " + folder);
    }
    return clean;
  }

  private Scenario readInput() {
    require(scale > 0 && Double.isFinite(scale), "--scale must be above 0");
    require(cores > 0, "--cores must be at least 1");
    require(work == null || !Files.exists(work), "--work: " + work + " already exists");
    require(
        reportFile == null
            || (!Files.isDirectory(reportFile)
                && Files.isWritable(reportFile.toAbsolutePath().resolveSibling("."))),
        "--report: " + reportFile + " cannot be written");
    try {
      return ScenarioFile.parse(
          Files.readString(file),
          file.getFileName().toString().replaceFirst("\\.toml$", ""),
          scale);
    } catch (ScenarioException e) {
      throw new ParameterException(spec.commandLine(), file + ", " + e.getMessage(), e);
    } catch (IOException e) {
      throw new ParameterException(spec.commandLine(), file + " cannot be read as text", e);
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }

  /** The data can be tens of gigabytes, so a signal waits until the drill has deleted it. */
  private static CompletableFuture<Boolean> interruptOnShutdown() {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread drill = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!ended.isDone()) {
                    drill.interrupt();
                    ended.join();
                  }
                }));
    return ended;
  }

  private void log(String line) {
    spec.commandLine()
        .getErr()
        .printf("%6.1f  %s%n", (System.nanoTime() - started) / 1e9, line)
        .flush();
  }
}
