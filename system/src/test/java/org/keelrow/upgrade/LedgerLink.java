package org.keelrow.upgrade;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.In;

/**
 * Only a release that has the ledger's edition can follow it, so this runs {@code kept/LedgerProbe}
 * on its jars.
 */
final class LedgerLink implements AutoCloseable {
  private static final String PROBE = Machines.CHECKOUT + "/system/src/test/kept/LedgerProbe.java";

  private final Site site;
  private final Map<String, Long> figures = new ConcurrentHashMap<>();
  private volatile @Nullable PrintWriter submissions;

  LedgerLink(Site site) {
    this.site = site;
  }

  /** From now on it follows the ledger as this release does. */
  void follow(Path release, Consumer<Status> follower) throws IOException {
    close();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process probe =
        new ProcessBuilder(java, "-cp", release + "/lib/*", PROBE, site.folder().toString())
            .redirectError(Redirect.appendTo(site.folder().resolveSibling("probe.log").toFile()))
            .start();
    submissions = new PrintWriter(probe.outputWriter(), true);
    Thread.ofPlatform()
        .daemon()
        .start(() -> probe.inputReader().lines().forEach(line -> take(line, follower)));
  }

  void submit(Submission submission) {
    requireNonNull(submissions).println(Base64.getEncoder().encodeToString(submission.encode()));
  }

  long height() {
    return figures.getOrDefault("height", 0L);
  }

  long queuedHandOffs() {
    return figures.getOrDefault("queued", 0L);
  }

  /** All the money that there is, as of the next block. */
  long supply() {
    figures.remove("supply");
    Machines.await("the ledger's totals", () -> figures.containsKey("supply"));
    return requireNonNull(figures.get("supply"));
  }

  private void take(String line, Consumer<Status> follower) {
    String[] words = line.split(" ", 2);
    if (words[0].equals("status")) {
      follower.accept(In.decode(Base64.getDecoder().decode(words[1]), Status::read));
    } else {
      figures.put(words[0], Long.parseLong(words[1]));
    }
  }

  @Override
  public void close() {
    PrintWriter open = submissions;
    if (open != null) {
      open.close();
    }
  }
}
