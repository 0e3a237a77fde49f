package org.keelrow.cli.text;

import org.keelrow.cli.text.Failure.Exit;
import picocli.CommandLine.Model.CommandSpec;

/**
 * What one run of a command has changed so far. Every failure is judged by this, so that no run
 * says "refused" after it has changed something, whatever went wrong and wherever.
 */
public final class Effects {
  /** The root of the command line. */
  public interface Owner {
    Effects effects();
  }

  private String done = "";
  private String unknown = "";
  private boolean whole;
  private boolean earlierTry;

  public static Effects of(CommandSpec command) {
    return ((Owner) command.root().userObject()).effects();
  }

  /** This run may repeat another, so only the node's word on it is a refusal. */
  public void repeats() {
    earlierTry = true;
  }

  /** A change is about to be sent. The advice says how to learn what became of it. */
  public void sending(String advice) {
    unknown = advice;
  }

  /** What was last sent has had its answer. */
  public void answered() {
    unknown = "";
    earlierTry = false;
  }

  /** Some of the command has happened. The words say all that has, so far. */
  public void partlyDone(String words) {
    unknown = "";
    done = words;
  }

  /** All of the command has happened, and only its report is left. */
  public void allDone() {
    partlyDone("It was done, so do not enter it again.");
    whole = true;
  }

  /** For a command line that is wrong now, but may have been right for an earlier run. */
  public Failure wrongForNow(String message) {
    return earlierTry ? Failure.refused(message) : Failure.usage(message);
  }

  /** How the run ends, given what stopped it. */
  public Failure judge(Failure failure) {
    if (whole) {
      return new Failure(Exit.DONE, done + " It cannot be shown: " + failure.getMessage());
    }
    if (failure.exit() == Exit.PENDING) {
      return new Failure(Exit.PENDING, (done + "\n" + failure.getMessage()).strip());
    }
    String words = (failure.getMessage() + "\n" + done).strip();
    if (!unknown.isEmpty()) {
      return new Failure(Exit.PENDING, words + "\n" + unknown);
    }
    if (earlierTry && failure.exit() == Exit.REFUSED) {
      return new Failure(
          Exit.PENDING,
          words + "\nThe first try may still happen. Put that right, and ask under the same id.");
    }
    return done.isEmpty() ? failure : new Failure(Exit.PARTLY, words);
  }

  /** How a run ends that did its work, but could not write its output. */
  public Failure outputLost() {
    return new Failure(
        done.isEmpty() ? Exit.REFUSED : Exit.PARTLY, (Output.LOST + " " + done).strip());
  }
}
