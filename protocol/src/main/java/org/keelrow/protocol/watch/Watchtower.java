package org.keelrow.protocol.watch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Answers every dispute that shows less than a keeper's records hold, and repeats until the ledger
 * shows as much or the window ends.
 *
 * <p>It holds only a {@link Watched} for each open window. Records are read when a window opens or
 * a repeat is due, since what is saved in between comes through {@link #onSave}.
 *
 * <p>The ledger rations windows, but a cheat can hand over any number of withheld versions during
 * one. So only a window's first answer is urgent. Further ones wait in turn for {@link
 * #reviewFurther}, and all that are saved meanwhile become one. A repeat would carry the latest of
 * them, so it waits until the caller has told {@link #onReply} of the window's earlier answers.
 */
public final class Watchtower {
  /** A keeper's records. */
  @FunctionalInterface
  public interface Holdings {
    /** The values that a key has or may have, since a keeper cannot always tell what is saved. */
    List<byte[]> values(byte[] key);

    /** The values of each key. A keeper reads them side by side. */
    default List<List<byte[]>> valuesOfEach(List<byte[]> keys) {
      return keys.stream().map(this::values).toList();
    }
  }

  /** Few enough that their answers do not wait long for each other. */
  private static final int DISPUTES_A_REVIEW = 512;

  private final int repeatBlocks;
  private final int halfWindow;

  /** By subject. */
  private final Map<Blob, Watched> open = new ConcurrentHashMap<>();

  /** The disputes to look at now, by the end of their window. */
  private final TreeMap<Long, SequencedSet<Blob>> due = new TreeMap<>();

  /** The answered disputes that may need a further answer, in the order in which they came to. */
  private final SequencedSet<Blob> further = new LinkedHashSet<>();

  /** By height, the disputes to look at again, each with the highest rank that was answered. */
  private final TreeMap<Long, Map<Blob, Long>> calendar = new TreeMap<>();

  /** By subject, how many answers the ledger has yet to reply to. */
  private final Map<Blob, Integer> onTheirWay = new ConcurrentHashMap<>();

  private long height;

  public Watchtower(Params params) {
    this.repeatBlocks = Math.max(1, params.window() / 10);
    this.halfWindow = params.window() / 2;
  }

  public int openDisputes() {
    return open.size();
  }

  /** Whether a record's object is in dispute. Any thread may call it. */
  public boolean isDisputed(byte[] key) {
    return open.containsKey(Watched.subjectOf(key));
  }

  /** False if {@link #onSave} would have nothing to submit. Any thread may call it. */
  public boolean mayAnswer(Write write) {
    Watched dispute = open.get(Watched.subjectOf(write.key()));
    byte[] value = write.value();
    return dispute != null && value != null && dispute.answerIn(value) != null;
  }

  /** Takes some statuses of a block, which {@link #onBlock} then need not have. */
  public void onStatuses(long height, List<Status> statuses) {
    for (Status status : statuses) {
      Watched dispute = Watched.of(status, height);
      byte[] key = dispute == null ? Records.keyOf(0, status) : null;
      if (dispute != null) {
        note(dispute);
      } else if (key != null) {
        Blob subject = Watched.subjectOf(key);
        open.remove(subject);
        further.remove(subject);
      }
    }
  }

  /** Notes what needs a {@link #review}. It reads no record. */
  public void onBlock(Block block) {
    height = block.height();
    onStatuses(height, block.statuses());
    if (block.snapshot()) {
      open.values().removeIf(dispute -> dispute.seenAt() != height);
    }
    while (!calendar.isEmpty() && calendar.firstKey() <= height) {
      calendar.pollFirstEntry().getValue().forEach(this::repeatUnlessShown);
    }
  }

  /**
   * The ledger has replied to an answer, or could not be reached. Call it once for each that was
   * given to submit. Any thread may.
   */
  public void onReply(Answer answer) {
    onTheirWay.computeIfPresent(
        Watched.subjectOf(answer), (_, count) -> count > 1 ? count - 1 : null);
  }

  /** Records have changed without {@link #onSave}, so every dispute needs a {@link #review}. */
  public void onRecordsReplaced() {
    open.values().forEach(this::makeDue);
  }

  public boolean isReviewDue() {
    return !due.isEmpty();
  }

  /** How many reviews are due, or 0 if one of them is of a window that is half over. */
  public int reviewsThatCanWait() {
    return due.isEmpty() || due.firstKey() - height <= halfWindow
        ? 0
        : Math.ceilDiv(due.values().stream().mapToInt(Set::size).sum(), DISPUTES_A_REVIEW);
  }

  /** Looks at some of the disputes that need it, the most urgent first. Returns what to submit. */
  public List<Answer> review(Holdings holdings) {
    return review(takeDue(), holdings);
  }

  public boolean isFurtherReviewDue() {
    return !further.isEmpty();
  }

  /**
   * Looks at so many answered disputes at most. Call it again only when its answers have reached
   * the ledger, so that no first answer waits behind more than these.
   */
  public List<Answer> reviewFurther(Holdings holdings, int most) {
    List<Watched> disputes = new ArrayList<>();
    while (disputes.size() < most && !further.isEmpty()) {
      Watched dispute = open.get(further.removeFirst());
      if (dispute != null) {
        disputes.add(dispute);
      }
    }
    return review(disputes, holdings);
  }

  private List<Answer> review(List<Watched> disputes, Holdings holdings) {
    List<byte[]> keys = disputes.stream().flatMap(dispute -> dispute.keys().stream()).toList();
    Iterator<List<byte[]>> found = holdings.valuesOfEach(keys).iterator();
    List<Answer> answers = new ArrayList<>();
    for (Watched dispute : disputes) {
      List<byte[]> values = new ArrayList<>();
      for (int _ : dispute.defenders()) {
        values.addAll(found.next());
      }
      answers.addAll(answer(dispute, values));
    }
    return answers;
  }

  /**
   * Returns a window's first answer if it is in this write, which must be among the holdings from
   * now on.
   */
  public List<Answer> onSave(Write write) {
    Watched dispute = open.get(Watched.subjectOf(write.key()));
    byte[] value = write.value();
    if (dispute == null || value == null || !dispute.isDefendedBy(Records.account(write.key()))) {
      return List.of();
    }
    Answer answer = dispute.answerIn(value);
    if (answer != null) {
      if (dispute.isFirst(answer.rank())) {
        return answer(dispute, List.of(value));
      }
      further.add(dispute.subject());
    }
    return List.of();
  }

  /** What the holdings have against one status, for a caller that keeps its own calendar. */
  public static List<Answer> against(Status status, Holdings holdings) {
    Watched dispute = Watched.of(status, 0);
    if (dispute == null) {
      return List.of();
    }
    List<byte[]> values = new ArrayList<>();
    dispute.keys().forEach(key -> values.addAll(holdings.values(key)));
    return dispute.answersIn(values);
  }

  private void note(Watched seen) {
    Watched before = open.get(seen.subject());
    Watched dispute = before == null ? seen : seen.after(before);
    open.put(dispute.subject(), dispute);
    // What is shown in a window only rises, so a record that did not beat it still does not. It can
    // seem to fall when the statuses of a snapshot were taken and its replica was then lost.
    if (before == null || before.end() != dispute.end() || before.shown() > dispute.shown()) {
      makeDue(dispute);
    }
  }

  private void repeatUnlessShown(Blob subject, long answered) {
    Watched dispute = open.get(subject);
    if (dispute == null || dispute.shown() >= answered) {
      return;
    }
    if (onTheirWay.containsKey(subject)) {
      repeatAt(height + 1, subject, answered);
    } else {
      makeDue(dispute);
    }
  }

  private void repeatAt(long block, Blob subject, long answered) {
    calendar.computeIfAbsent(block, _ -> new LinkedHashMap<>()).merge(subject, answered, Math::max);
  }

  private void makeDue(Watched dispute) {
    if (dispute.showsFirstAnswer()) {
      further.add(dispute.subject());
    } else {
      due.computeIfAbsent(dispute.end(), _ -> new LinkedHashSet<>()).add(dispute.subject());
    }
  }

  private List<Watched> takeDue() {
    Map<Blob, Watched> taken = new LinkedHashMap<>();
    while (taken.size() < DISPUTES_A_REVIEW && !due.isEmpty()) {
      SequencedSet<Blob> soonest = due.firstEntry().getValue();
      Watched dispute = open.get(soonest.removeFirst());
      if (dispute != null) {
        taken.put(dispute.subject(), dispute);
      }
      if (soonest.isEmpty()) {
        due.pollFirstEntry();
      }
    }
    return List.copyOf(taken.values());
  }

  private List<Answer> answer(Watched dispute, List<byte[]> values) {
    List<Answer> answers = dispute.answersIn(values);
    if (!answers.isEmpty()) {
      boolean endIsNear = dispute.end() - height <= 2L * repeatBlocks;
      long highest = answers.stream().mapToLong(Answer::rank).max().orElseThrow();
      if (dispute.isFirst(highest)) {
        open.put(dispute.subject(), dispute.firstAnsweredWith(highest));
      }
      onTheirWay.merge(dispute.subject(), answers.size(), Integer::sum);
      repeatAt(height + (endIsNear ? 1 : repeatBlocks), dispute.subject(), highest);
    }
    return answers;
  }
}
