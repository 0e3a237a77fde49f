package org.keelrow.net;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of the ledger's edition, as far as this process has heard. It is the only switch for
 * new formats: a release stores and sends nothing that the one before cannot read until this has
 * reached its own edition. Pure code asks its directory instead. Any thread may call any method.
 */
public final class EditionInForce {
  private static final Logger LOG = LoggerFactory.getLogger(EditionInForce.class);

  private static volatile int number = 1;
  private static @Nullable EditionNote note;

  private EditionInForce() {}

  public static int number() {
    return number;
  }

  /** Takes a replica's word. It never goes back. */
  public static synchronized void hear(int inForce) {
    if (inForce <= number) {
      return;
    }
    if (note != null) {
      note.raiseTo(Math.min(inForce, Edition.LATEST));
    }
    number = inForce;
    if (problem() instanceof Problem tooOld) {
      LOG.error("This process {}", tooOld.detail());
    }
  }

  /** Null unless the ledger has gone on to an edition that this program lacks. */
  public static @Nullable Problem problem() {
    return number <= Edition.LATEST
        ? null
        : Problem.fault("too_old", tooOld(Version.CURRENT, number));
  }

  /** What to tell a process that lacks the edition in force, in words that follow its name. */
  public static String tooOld(String release, int inForce) {
    return "runs release %s, which is too old for the ledger's edition %d: upgrade it"
        .formatted(release, inForce);
  }

  /** Whether the process of this data folder has ever heard of an edition after the first. */
  public static boolean isNotedIn(Path data) {
    return new EditionNote(data).exists();
  }

  /** Refuses a data folder that may hold the formats of a later edition, and keeps the note. */
  static synchronized void keepIn(Path data) {
    note = new EditionNote(data);
    number = Math.max(number, note.read());
  }
}
