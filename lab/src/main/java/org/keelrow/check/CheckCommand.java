package org.keelrow.check;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.check.clients.Day;
import org.keelrow.check.faults.Cast;
import org.keelrow.check.faults.Faults;
import org.keelrow.check.faults.Network;
import org.keelrow.check.faults.RemoteNetwork;
import org.keelrow.check.faults.Testbed;
import org.keelrow.check.judge.History;
import org.keelrow.check.judge.Promise;
import org.keelrow.check.judge.Verdict;
import org.keelrow.check.record.RecordFile;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Machine;
import org.keelrow.net.KeeperCount;
import org.keelrow.rig.Progress;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Records a run under faults, and judges the record. */
@Command(
    name = "check",
    description = "Break a small network under many clients, and check every promise made to them.")
public final class CheckCommand implements Callable<Integer> {
  private static final int EXAMPLES = 5;

  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses the faults and the requests (default: 1).")
  private long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to trade under faults (default: 60).")
  private int seconds = 60;

  @Option(
      names = "--keepers",
      paramLabel = "4|6",
      description = "How many keepers each node has (default: 4).")
  private int keepers = KeeperCount.USUAL;

  @Option(names = "--standbys", description = "Give a node of hubs and one of traders a standby.")
  private boolean standbys;

  @Option(
      names = "--work",
      paramLabel = "FOLDER",
      description = "Run in this new folder, and keep the record and the logs there.")
  private @Nullable Path work;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Run nothing, and judge this record of an earlier run.")
  private @Nullable Path earlier;

  @ArgGroup(exclusive = false)
  private @Nullable LayOut layOut;

  @Option(
      names = "--attach",
      paramLabel = "FOLDER",
      description = "Start and break nothing: use the running network that --lay-out wrote there.")
  private @Nullable Path attach;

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
  }

  private final Progress progress = new Progress();

  @Override
  public Integer call() throws IOException {
    require(
        Stream.of(earlier, layOut, attach).filter(Objects::nonNull).count() <= 1,
        "--lay-out, --attach and --record are separate steps");
    require(KeeperCount.isAllowed(keepers), "--keepers must be 4 or 6");
    require(
        !standbys || (layOut == null && attach == null), "--standbys is for a run on this machine");
    if (layOut != null) {
      return write(layOut);
    }
    if (earlier != null) {
      return judge(earlier) ? 0 : 1;
    }
    // The clients repeat marks of any age, and a node may forget one after 15 minutes.
    require(seconds >= 1 && seconds <= 600, "--seconds must be from 1 to 600");
    require(work == null || !Files.exists(work), "--work: " + work + " already exists");
    Path folder =
        work == null ? Files.createTempDirectory("keelrow-check-") : Files.createDirectories(work);
    Path file = folder.resolve("record.jsonl.gz");
    record(folder, file);
    boolean holds = judge(file);
    if (holds && work == null) {
      Folders.delete(folder);
    } else {
      log(
          (attach == null ? "The record and the processes' logs are in " : "The record is in ")
              + folder);
    }
    return holds ? 0 : 1;
  }

  private int write(LayOut options) {
    require(Files.isReadable(options.hosts), "--hosts: " + options.hosts + " cannot be read");
    try {
      RemoteNetwork.layOut(Machine.read(options.hosts, 1, 4), keepers, options.folder)
          .forEach(spec.commandLine().getOut()::println);
      return 0;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), options.hosts + ": " + e.getMessage(), e);
    }
  }

  private void record(Path folder, Path file) throws IOException {
    Random random = new Random(seed);
    try (RecordFile record = new RecordFile(file);
        Network network =
            attach == null ? new Testbed(folder, keepers, standbys) : new RemoteNetwork(attach)) {
      log("seed " + seed + ": waiting for the network");
      network.awaitReady();
      Day day = Cast.dayOn(network, record, new Random(random.nextLong()));
      day.begin();
      Faults faults = network.faults(record, new Random(random.nextLong()), this::log);
      log("trading for " + seconds + " s");
      faults.run(Duration.ofSeconds(seconds));
      log("cashing out");
      day.end();
      faults.noteCrashes();
    }
  }

  private boolean judge(Path file) {
    History history;
    try {
      history = new History(RecordFile.read(file));
    } catch (IOException e) {
      throw new ParameterException(
          spec.commandLine(), "cannot read " + file + ": " + e.getMessage(), e);
    }
    Verdict verdict = Verdict.of(history);
    PrintWriter out = spec.commandLine().getOut();
    history.outcomes().forEach((command, counts) -> out.printf("%-16s %s%n", command, counts));
    for (Promise promise : Promise.values()) {
      List<String> broken = verdict.broken(promise);
      out.printf(
          "%-7s%7d checks  %s%n",
          broken.isEmpty() ? "holds" : "BROKEN", verdict.checks(promise), promise.text());
      broken.stream().limit(EXAMPLES).forEach(example -> out.println("    " + example));
      if (broken.size() > EXAMPLES) {
        out.println("    and " + (broken.size() - EXAMPLES) + " more");
      }
    }
    out.println(verdict.holds() ? "Every promise holds." : "A promise is broken.");
    out.flush();
    return verdict.holds();
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }

  private void log(String line) {
    progress.print(spec.commandLine().getErr(), line);
  }
}
