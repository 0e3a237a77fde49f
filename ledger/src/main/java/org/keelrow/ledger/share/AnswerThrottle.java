package org.keelrow.ledger.share;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.ledger.Checked;

/**
 * Answers are free and are archived, and whoever has all the keys can sign ever higher ones. So
 * once a dispute has had many, only the highest of each short while is replicated. None is lost
 * unless a higher one takes its place.
 */
public final class AnswerThrottle {
  /** So many rising versions of an honest party's include the proof that costs a cheat its bond. */
  private static final int PROMPT_ANSWERS = 16;

  private static final class Tally {
    final long since;
    long highest = -1;
    int rises;

    Tally(long since) {
      this.since = since;
    }
  }

  private final int window;
  private final SequencedMap<Object, Tally> tallies = new LinkedHashMap<>();
  private final SequencedMap<Object, Checked.Defence> deferred = new LinkedHashMap<>();

  /**
   * @param window in blocks
   */
  public AnswerThrottle(int window) {
    this.window = window;
  }

  /** Whether this answer, or a higher one, is kept for {@link #takeDeferred}. */
  public synchronized boolean defers(Checked.Defence defence, long height) {
    long rank = defence.answer().rank();
    if (defence.answer() instanceof Answer.OnLease && rank == LeaseVersion.CLOSED_RANK) {
      return false;
    }
    while (!tallies.isEmpty() && tallies.firstEntry().getValue().since < height - window) {
      tallies.pollFirstEntry();
    }
    Object dispute = disputeOf(defence.answer());
    Tally tally = tallies.computeIfAbsent(dispute, _ -> new Tally(height));
    if (tally.rises < PROMPT_ANSWERS) {
      tally.rises += rank > tally.highest ? 1 : 0;
      tally.highest = Math.max(tally.highest, rank);
      return false;
    }
    deferred.merge(dispute, defence, (old, next) -> old.answer().rank() < rank ? next : old);
    return true;
  }

  /** The highest answer of each dispute since the last call. */
  public synchronized List<Checked.Defence> takeDeferred() {
    List<Checked.Defence> taken = List.copyOf(deferred.values());
    deferred.clear();
    return taken;
  }

  private static Object disputeOf(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel on -> on.version().body().channel();
      case Answer.OnContract on -> on.version().body().contract();
      case Answer.OnLease on -> on.lease();
    };
  }
}
