package org.keelrow.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a start that is refused until an operator has removed the cause. The process stays up
 * meanwhile, since its disk may be the only one that can answer a dispute.
 */
final class StartAttempts {
  private static final Logger LOG = LoggerFactory.getLogger(StartAttempts.class);
  private static final Duration PAUSE = Duration.ofSeconds(10);

  interface Attempt {
    void run() throws InterruptedException;
  }

  private final Path records;
  private final @Nullable Object opened;
  private volatile @Nullable Problem refusal;

  /**
   * @param records the folder of the cache, which is open
   */
  StartAttempts(Path records) {
    this.records = records;
    this.opened = folderKey();
  }

  /** Why the last attempt was refused, or null. */
  @Nullable Problem refusal() {
    return refusal;
  }

  void untilAccepted(Attempt attempt) throws InterruptedException {
    while (true) {
      try {
        attempt.run();
        refusal = null;
        return;
      } catch (StartRefused | ConfigException why) {
        report(why);
      }
      Thread.sleep(PAUSE);
      // The open cache would go on in the folder that was moved away.
      if (!Objects.equals(opened, folderKey())) {
        throw new ConfigException(records, "has been replaced, so the node must start again");
      }
    }
  }

  private void report(RuntimeException why) {
    String detail =
        "refuses to serve, and only answers disputes from its disk: %s. It tries again every %d s"
            .formatted(why.getMessage(), PAUSE.toSeconds());
    refusal = Problem.fault("start_refused", detail);
    LOG.error("This node {}", detail);
  }

  private @Nullable Object folderKey() {
    try {
      return Files.readAttributes(records, BasicFileAttributes.class).fileKey();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read " + records + ", so the node must start again", e);
    }
  }
}
