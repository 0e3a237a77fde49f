package org.keelrow.protocol.watch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Answers every dispute that shows less than a keeper's records hold, and repeats until the ledger
 * shows as much or the window ends.
 *
 * <p>It holds only the status of each open dispute. Records are read when a window opens or a
 * repeat is due, since what is saved in between comes through {@link #onSave}.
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

  private record Dispute(Status status, Status.Window window) {}

  private final int repeatBlocks;

  /** By the part of the record key that all parties to a dispute share. */
  private final Map<Blob, Dispute> open = new ConcurrentHashMap<>();

  /** The disputes to look at now, by the end of their window. */
  private final TreeMap<Long, SequencedSet<Blob>> due = new TreeMap<>();

  /** By height, the disputes to look at again, each with the highest rank that was answered. */
  private final TreeMap<Long, Map<Blob, Long>> calendar = new TreeMap<>();

  private long height;

  public Watchtower(Params params) {

    this.repeatBlocks = Math.max(1, params.window() / 10);
  }

  public int openDisputes() {
    return open.size();
  }

  /** Whether a record's object is in dispute. Any thread may call it. */
  public boolean isDisputed(byte[] key) {
    return open.containsKey(subject(key));
  }

  /** False if {@link #onSave} would have nothing to submit. Any thread may call it. */
  public boolean mayAnswer(Write write) {
    Dispute dispute = open.get(subject(write.key()));
    Answer answer = dispute == null || write.value() == null ? null : answerIn(write.value());
    return dispute != null && answer != null && answer.beats(dispute.status());
  }

  /** Notes what needs a {@link #review}. It reads no record. */
  public void onBlock(Block block) {
    height = block.height();
    Set<Blob> shown = new HashSet<>();
    for (Status status : block.statuses()) {
      byte[] key = Records.keyOf(0, status);
      Status.Window window = windowOf(status);
      if (key != null && window != null) {
        Blob subject = subject(key);
        shown.add(subject);
        Dispute before = open.put(subject, new Dispute(status, window));
        // What is shown in a window only rises, so a record that did not beat it still does not.
        if (before == null || !before.window().equals(window)) {
          makeDue(subject);
        }
      } else if (key != null) {
        open.remove(subject(key));
      }
    }
    if (block.snapshot()) {
      open.keySet().retainAll(shown);
    }
    while (!calendar.isEmpty() && calendar.firstKey() <= height) {
      calendar.pollFirstEntry().getValue().forEach(this::repeatUnlessShown);
    }
  }

  /** Records have changed without {@link #onSave}, so every dispute needs a {@link #review}. */
  public void onRecordsReplaced() {
    open.keySet().forEach(this::makeDue);
  }

  public boolean isReviewDue() {
    return !due.isEmpty();
  }

  /** Looks at some of the disputes that need it, the most urgent first. Returns what to submit. */
  public List<Answer> review(Holdings holdings) {
    Map<Blob, Dispute> disputes = takeDue();
    List<byte[]> keys = new ArrayList<>();
    for (Dispute dispute : disputes.values()) {
      for (int account : defenders(dispute)) {
        keys.add(Objects.requireNonNull(Records.keyOf(account, dispute.status())));
      }
    }
    Iterator<List<byte[]>> found = holdings.valuesOfEach(keys).iterator();
    List<Answer> answers = new ArrayList<>();
    disputes.forEach(
        (subject, dispute) -> {
          List<byte[]> values = new ArrayList<>();
          defenders(dispute).forEach(_ -> values.addAll(found.next()));
          answers.addAll(answer(subject, dispute, values));
        });
    return answers;
  }

  /** Returns what to submit for one write, which must be among the holdings from now on. */
  public List<Answer> onSave(Write write) {
    Blob subject = subject(write.key());
    Dispute dispute = open.get(subject);
    byte[] value = write.value();
    if (dispute == null
        || value == null
        || !defenders(dispute).contains(Records.account(write.key()))) {
      return List.of();
    }
    return answer(subject, dispute, List.of(value));
  }

  /** What the holdings have against one status, for a caller that keeps its own calendar. */
  public static List<Answer> against(Status status, Holdings holdings) {
    Status.Window window = windowOf(status);
    List<byte[]> values = new ArrayList<>();
    if (window != null) {
      for (int account : defenders(new Dispute(status, window))) {
        values.addAll(holdings.values(Objects.requireNonNull(Records.keyOf(account, status))));
      }
    }
    return beating(status, values);
  }

  private void repeatUnlessShown(Blob subject, long answered) {
    Dispute dispute = open.get(subject);
    if (dispute != null && shownRank(dispute.status()) < answered) {
      makeDue(subject);
    }
  }

  private void makeDue(Blob subject) {
    Dispute dispute = open.get(subject);
    if (dispute != null) {
      due.computeIfAbsent(dispute.window().end(), _ -> new LinkedHashSet<>()).add(subject);
    }
  }

  private Map<Blob, Dispute> takeDue() {
    Map<Blob, Dispute> taken = new LinkedHashMap<>();
    while (taken.size() < DISPUTES_A_REVIEW && !due.isEmpty()) {
      SequencedSet<Blob> soonest = due.firstEntry().getValue();
      Blob subject = soonest.removeFirst();
      Dispute dispute = open.get(subject);
      if (dispute != null) {
        taken.put(subject, dispute);
      }
      if (soonest.isEmpty()) {
        due.pollFirstEntry();
      }
    }
    return taken;
  }

  private List<Answer> answer(Blob subject, Dispute dispute, List<byte[]> values) {
    List<Answer> answers = beating(dispute.status(), values);
    if (!answers.isEmpty()) {
      boolean endIsNear = dispute.window().end() - height <= 2L * repeatBlocks;
      calendar
          .computeIfAbsent(height + (endIsNear ? 1 : repeatBlocks), _ -> new LinkedHashMap<>())
          .merge(
              subject, answers.stream().mapToLong(Watchtower::rank).max().orElseThrow(), Math::max);
    }
    return answers;
  }

  /**
   * Gives every different answer that beats the dispute, not only the highest: a keeper checks no
   * signatures, so one party's forged record must not hide another's true one.
   */
  private static List<Answer> beating(Status status, List<byte[]> values) {
    Map<Blob, Answer> answers = new LinkedHashMap<>();
    for (byte[] value : values) {
      Answer answer = answerIn(value);
      if (answer != null && answer.beats(status)) {
        answers.put(new Blob(answer.encode()), answer);
      }
    }
    return List.copyOf(answers.values());
  }

  private static long rank(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel channel -> channel.version().body().number();
      case Answer.OnContract contract -> contract.version().body().number();
      case Answer.OnLease lease -> lease.version().version().rank();
    };
  }

  private static long shownRank(Status status) {
    return switch (status) {
      case Status.Channel channel -> channel.shown();
      case Status.Contract contract -> contract.shown().number();
      case Status.Lease lease -> lease.shownRank();
      default -> throw new IllegalArgumentException("it has no window");
    };
  }

  /** A keeper is honest to its party, so it does not overturn that party's own claim. */
  private static List<Integer> defenders(Dispute dispute) {
    List<Integer> parties = dispute.status().accounts();
    return dispute.status() instanceof Status.Lease
        ? parties
        : parties.stream().filter(party -> party != dispute.window().sender()).toList();
  }

  private static @Nullable Answer answerIn(byte[] value) {
    try {
      return Records.answer(value);
    } catch (Malformed notARecord) {
      return null; // One node's bad record must not stop the defence of the others.
    }
  }

  private static Status.@Nullable Window windowOf(Status status) {
    return switch (status) {
      case Status.Channel channel -> channel.window();
      case Status.Lease lease -> lease.window();
      case Status.Contract contract -> contract.window();
      default -> null;
    };
  }

  private static Blob subject(byte[] key) {
    return new Blob(Arrays.copyOfRange(key, Integer.BYTES, key.length));
  }
}
