package org.keelrow.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.ConfigException;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.ProcessConfig;

/**
 * Whether a node's disk held all that the node had confirmed when it last stopped. After a crash it
 * may not, and only the identity that saved the rest can read that at the keepers. The mark names
 * where the log ended, since a copy of the disk can have it beside records of another time.
 */
public record CleanStop(ProcessConfig config) {
  private static final String STOPPED = "stopped";
  private static final String FENCED = "fenced";

  /** Throws unless the disk may begin a new log without a look at the keepers' copy. */
  public void requireOrWaived() {
    Path waiver = new IdentityFiles(config.identity()).acceptLoss();
    if (!Files.exists(file()) && !Files.exists(waiver)) {
      throw new ConfigException(
          config.data(),
          "has no mark of a stop in good order. A crash leaves none, and nor does any stop of"
              + " release 0.5.0 or before."
              + " It may lack confirmed records that only the old"
              + " identity can read at the keepers. Restore that identity. To go on without those"
              + " records, and risk signing from old versions, create the file "
              + waiver);
    }
  }

  /** The disk must be synced. */
  void note(Position end) {
    PlainFiles.write(file(), (STOPPED + at(end)).getBytes(US_ASCII));
  }

  /** The same, when another copy of the node has taken its place. */
  void noteFenced(Position end) {
    PlainFiles.write(file(), (FENCED + at(end)).getBytes(US_ASCII));
  }

  /** Whether the mark was made for records whose log ends here. */
  boolean wasAt(Position end) {
    return mark().endsWith(at(end));
  }

  /** Whether its last run that opened the log ended because a newer copy had started. */
  public boolean wasFenced() {
    return mark().startsWith(FENCED);
  }

  /** Comes before the node confirms anything. */
  void forget() {
    try {
      Files.deleteIfExists(file());
      PlainFiles.syncFolder(config.data());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + file(), e);
    }
  }

  private static String at(Position end) {
    return " at " + end.epoch() + " " + end.seq() + "\n";
  }

  private String mark() {
    return Files.exists(file()) ? PlainFiles.read(file()) : "";
  }

  private Path file() {
    return config.data().resolve("stopped-cleanly");
  }
}
