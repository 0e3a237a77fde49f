package org.keelrow.world;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.keelrow.deploy.Folders;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code sim/world}. */
@Command(name = "sim/world", mixinStandardHelpOptions = true)
public final class Simulate implements Callable<Integer> {
  @Option(names = "--from", description = "The first seed (default: 1).")
  private long from = 1;

  @Option(names = "--count", description = "How many seeds (default: 1).")
  private int count = 1;

  @Option(
      names = "--step",
      description = "From one seed to the next. 2 keeps to checks or to drills.")
  private int step = 1;

  @Option(names = "--seconds", description = "How long a check trades under faults (default: 60).")
  private int seconds = 60;

  @Option(names = "--jobs", description = "How many run at once (default: 1).")
  private int jobs = 1;

  @Option(names = "--stop", description = "Begin no seed once one has failed.")
  private boolean stop;

  @Option(
      names = "--folder",
      description = "Where each seed gets a folder (default: target/world).")
  private Path folder = Path.of("target/world");

  @Option(names = "--keep", description = "Keep the folders of seeds that pass too.")
  private boolean keep;

  @Option(names = "--flag", description = "For each seed's JVM, such as -Dworld.trace=trace.txt.")
  private List<String> flags = new ArrayList<>();

  private volatile boolean failed;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(jobs)) {
      List<Callable<Boolean>> seeds =
          LongStream.range(0, count)
              .<Callable<Boolean>>mapToObj(i -> () -> (stop && failed) || run(from + i * step))
              .toList();
      for (Future<Boolean> seed : pool.invokeAll(seeds)) {
        seed.get();
      }
    }
    return failed ? 1 : 0;
  }

  private boolean run(long seed) throws IOException, InterruptedException {
    Path own = folder.resolve(Long.toString(seed));
    Folders.delete(own);
    Simulation run = Simulation.run(seed, seconds, own, flags);
    if (run.failure() == null) {
      System.out.printf("seed %d passes: %s%n", seed, run.history());
      if (!keep) {
        Folders.delete(own);
      }
    } else {
      failed = true;
      System.out.printf(
          "seed %d FAILS: %s (see %s)%n", seed, run.failure(), own.resolve("output.txt"));
    }
    return run.failure() == null;
  }
}
