package org.keelrow.ledger.share;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.ledger.Checked;

/**
 * Answers are free and are archived, and whoever has all the keys can sign ever higher ones. So
 * once a dispute has had many, each short while replicates only its highest answer and, of a lease,
 * its newest term. None is lost unless it adds nothing to those.
 */
public final class AnswerThrottle {
  /** So many rising versions of an honest party's include the proof that costs a cheat its bond. */
  private static final int PROMPT_ANSWERS = 16;

  private static final class Tally {
    final long since;
    Given passed = Given.NOTHING;
    int rises;

    Tally(long since) {
      this.since = since;
    }
  }

  private final int window;
  private final SequencedMap<Object, Tally> tallies = new LinkedHashMap<>();
  private final SequencedMap<Object, List<Checked.Defence>> deferred = new LinkedHashMap<>();

  /**
   * @param window in blocks
   */
  public AnswerThrottle(int window) {
    this.window = window;
  }

  /** Whether this answer, or all that it adds, is kept for {@link #takeDeferred}. */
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
      tally.rises += given(defence).addsTo(tally.passed) ? 1 : 0;
      tally.passed = tally.passed.and(given(defence));
      return false;
    }
    deferred.merge(dispute, List.of(defence), AnswerThrottle::highestAndNewest);
    return true;
  }

  /** What was kept of each dispute since the last call. */
  public synchronized List<Checked.Defence> takeDeferred() {
    List<Checked.Defence> taken = deferred.values().stream().flatMap(List::stream).toList();
    deferred.clear();
    return taken;
  }

  private static List<Checked.Defence> highestAndNewest(
      List<Checked.Defence> kept, List<Checked.Defence> next) {
    List<Checked.Defence> all = Stream.concat(kept.stream(), next.stream()).toList();
    Checked.Defence highest =
        Collections.max(all, Comparator.comparingLong(one -> given(one).rank()));
    Checked.Defence newest =
        Collections.max(all, Comparator.comparingInt(one -> given(one).term()));
    return given(newest).addsTo(given(highest)) ? List.of(highest, newest) : List.of(highest);
  }

  private static Given given(Checked.Defence defence) {
    return Given.of(defence.answer());
  }

  private static Object disputeOf(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel on -> on.version().body().channel();
      case Answer.OnContract on -> on.version().body().contract();
      case Answer.OnLease on -> on.lease();
    };
  }
}
