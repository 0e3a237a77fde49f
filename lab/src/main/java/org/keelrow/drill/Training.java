package org.keelrow.drill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.keelrow.deploy.AotCache;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Installation;
import org.keelrow.deploy.Trainee;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.drill.scenario.ScenarioFile;

/** A short drill whose servers record what they use, from which their cache is made. */
final class Training {
  private static final int CORES = 2;
  private static final int LARGE_BOOK = 100_000;
  private static final int LARGE_RATE = 5_000;

  /** The JVM writes its record as it stops. */
  private static final Duration STOP_PATIENCE = Duration.ofMinutes(10);

  private Training() {}

  /** A drill that is large enough to show cold code runs its servers as a real machine would. */
  static void ensureFor(Scenario scenario, Consumer<String> log) {
    Optional<Installation> installation = Installation.current();
    if (installation.isPresent() && AotCache.isWanted() && isLarge(scenario)) {
      try {
        ensure(installation.get(), log);
      } catch (IOException | UncheckedIOException | DrillException | DeployException e) {
        log.accept("going on without a cache, since the training failed: " + e.getMessage());
      }
    }
  }

  static boolean isLarge(Scenario scenario) {
    return scenario.book().contracts() >= LARGE_BOOK
        || scenario.phases().stream().anyMatch(phase -> phase.updates() >= LARGE_RATE);
  }

  /** Makes the cache unless there is one, or waits for whoever is making it. */
  static Path ensure(Installation installation, Consumer<String> log) throws IOException {
    AotCache cache = installation.cache();
    if (cache.file().isEmpty()) {
      Path folder = Files.createDirectories(cache.folder());
      try (FileChannel turn = FileChannel.open(folder.resolve("training.lock"), CREATE, WRITE);
          var _ = turn.lock()) {
        if (cache.file().isEmpty()) {
          train(installation, folder.resolve("training"), log);
        }
      }
    }
    return cache.file().orElseThrow();
  }

  private static void train(Installation installation, Path work, Consumer<String> log)
      throws IOException {
    Folders.delete(work);
    Files.createDirectory(work);
    Market market = new Market(scenario());
    Trainee trainee = new Trainee(installation, work, Set.of("hub-0"));
    log.accept("training the servers' cache, once for this build and JDK");
    try (var network = new LocalNetwork(market, work.resolve("net"), CORES, trainee::start)) {
      Drill.load(network, market);
      network.stop(STOP_PATIENCE);
      installation.cache().makeFrom(trainee);
    } finally {
      Folders.delete(work);
    }
  }

  static Scenario scenario() throws IOException {
    try (InputStream in = requireNonNull(Training.class.getResourceAsStream("training.toml"))) {
      return ScenarioFile.parse(new String(in.readAllBytes(), UTF_8), "training", 1);
    }
  }
}
