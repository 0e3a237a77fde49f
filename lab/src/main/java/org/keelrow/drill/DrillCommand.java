package org.keelrow.drill;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Machine;
import org.keelrow.drill.crew.Assistant;
import org.keelrow.drill.crew.Drivers;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.remote.RemoteNetwork;
import org.keelrow.drill.remote.Spread;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioException;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.net.Address;
import org.keelrow.net.Causes;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Transport;
import org.keelrow.rig.CpuQuota;
import org.keelrow.rig.Progress;
import picocli.CommandLine.ArgGroup;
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

  @ArgGroup(exclusive = false)
  private @Nullable LayOut layOut;

  @Option(
      names = "--attach",
      paramLabel = "FOLDER",
      description = "Start nothing: use the running network that --lay-out wrote there.")
  private @Nullable Path attach;

  @Option(
      names = "--drivers",
      paramLabel = "N",
      description = "With --attach: share the updates among N drivers, of which this one leads.")
  private int drivers = 1;

  @Option(
      names = "--leader",
      paramLabel = "HOST:PORT",
      description =
          "With --attach: where the leading driver listens. Without --drivers, assist it.")
  private @Nullable String leader;

  private static final class LayOut {
    @Option(
        names = "--lay-out",
        paramLabel = "FOLDER",
        required = true,
        description =
            "Run nothing: write a folder there for each machine, for 'keelrow up --begin'.")
    Path folder;

    @Option(
        names = "--hosts",
        paramLabel = "FILE",
        required = true,
        description = "The machines, one a line: HOST[:FIRST_PORT] [CORES GIB]. Default: 1 and 4.")
    Path hosts;

    @Option(
        names = "--hub-share",
        paramLabel = "X",
        defaultValue = "0.5",
        description =
            "The part of the machines for hubs and their keepers (default: ${DEFAULT-VALUE}).")
    double hubShare;
  }

  private final Progress progress = new Progress();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = readInput();
    if (layOut == null && attach == null) {
      return runHere(scenario);
    }
    require(layOut == null || attach == null, "--lay-out and --attach are separate steps");
    require(work == null, "--work is for a drill on this machine");
    require(
        scenario.machines().isEmpty(),
        "On other machines, the hosts file gives the sizes. Remove [[machine]].");
    require(
        scenario.faults().isEmpty()
            && !scenario.has(Act.Kind.WITHHOLD)
            && scenario.network().roundTripMs() == 0
            && scenario.network().siteRoundTripMs() == 0,
        "On other machines, faults come from outside. Remove [[fault]], withhold and round_trip_ms, and any site_round_trip_ms.");
    try {
      if (layOut != null) {
        return write(scenario, layOut);
      }
      return runThere(scenario, requireNonNull(attach)) ? 0 : 1;
    } catch (DrillException | DeployException | ConfigException | UncheckedIOException e) {
      log("The drill failed. " + e.getMessage());
      return 1;
    }
  }

  private boolean runThere(Scenario scenario, Path folder) throws IOException {
    if (leader == null) {
      return conclude(Drill.attach(scenario, folder, new Drivers(1), this::log, this::save));
    }
    Address address;
    try {
      address = Address.parse(leader);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--leader: " + e.getMessage(), e);
    }
    try (Transport transport = Drivers.transport(folder)) {
      if (drivers == 1) {
        Market market = new Market(scenario);
        try (RemoteNetwork network = new RemoteNetwork(market, folder)) {
          new Assistant(market, network, this::log).serve(transport, address);
        }
        return true;
      }
      Drivers crew = new Drivers(drivers);
      crew.listen(transport, address);
      return conclude(Drill.attach(scenario, folder, crew, this::log, this::save));
    }
  }

  private int write(Scenario scenario, LayOut options) {
    require(options.hubShare >= 0 && options.hubShare < 1, "--hub-share must be from 0 to below 1");
    require(Files.isReadable(options.hosts), "--hosts: " + options.hosts + " cannot be read");
    try {
      List<Machine> machines = Machine.read(options.hosts, 1, 4);
      new Spread(new Market(scenario), machines, options.hubShare)
          .write(options.folder)
          .forEach(spec.commandLine().getOut()::println);
      return 0;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), options.hosts + ": " + e.getMessage(), e);
    }
  }

  private void save(ObjectNode report) {
    if (reportFile != null) {
      try {
        Files.writeString(reportFile, report.toPrettyString());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + reportFile, e);
      }
    }
  }

  /** Writes and prints the report, and says whether the audit is clean. */
  private boolean conclude(ObjectNode report) {
    save(report);
    Summaries.whole(report).forEach(spec.commandLine().getOut()::println);
    boolean clean = Drill.isClean(report);
    spec.commandLine()
        .getOut()
        .println(clean ? "The audit is clean." : "The audit found violations.");
    return clean;
  }

  private int runHere(Scenario scenario) throws IOException {
    if (scenario.faults().stream().anyMatch(fault -> fault.cpu() != null)) {
      try {
        CpuQuota.check();
      } catch (UncheckedIOException e) {
        throw new ParameterException(
            spec.commandLine(),
            file
                + ": a fault with cpu needs the right to make a Linux control group with a CPU quota, which was refused: "
                + Causes.inWords(e),
            e);
      }
    }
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
      Training.ensureFor(scenario, this::log);
      clean = conclude(Drill.run(scenario, folder, cores, this::log));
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
    require(drivers > 0, "--drivers must be at least 1");
    require(drivers == 1 || leader != null, "--drivers needs --leader");
    require(leader == null || attach != null, "--leader needs --attach");
    require(cores > 0, "--cores must be at least 1");
    require(work == null || !Files.exists(work), "--work: " + work + " already exists");
    require(
        reportFile == null
            || (!Files.isDirectory(reportFile)
                && Files.isWritable(reportFile.toAbsolutePath().resolveSibling("."))),
        "--report: " + reportFile + " cannot be written");
    try {
      return ScenarioFile.parse(
          PlainFiles.read(file), file.getFileName().toString().replaceFirst("\\.toml$", ""), scale);
    } catch (ScenarioException e) {
      throw new ParameterException(spec.commandLine(), file + ", " + e.getMessage(), e);
    } catch (ConfigException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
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
    progress.print(spec.commandLine().getErr(), line);
  }
}
