package org.keelrow.protocol.watch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Alarm;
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
 *
 * <p>Any log may hold forged answers under any account. So each has a {@link LogWatch} of its own,
 * equal turns at reviews, and a fair share of what may be on its way to the ledger.
 */
public final class Watchtower {
  /** A keeper's records. */
  @FunctionalInterface
  public interface Holdings {
    /** The values that a key has or may have, since a keeper cannot always tell what is saved. */
    List<byte[]> values(byte[] key);

    /** The records of each log that names an account. A log is always the same object. */
    default Collection<? extends Holdings> logsOf(int account) {
      return List.of(this);
    }

    /** Runs some reads. A keeper runs them side by side. */
    default <T> List<T> readAll(List<Supplier<T>> reads) {
      return reads.stream().map(Supplier::get).toList();
    }
  }

  /** An answer to submit, its length, and the log that holds it. */
  public record Found(Holdings log, Answer answer, int bytes) {}

  private record Look(Holdings log, Watched dispute) {}

  /** The most of other logs' that an answer finds ahead of it. Half keeps the ledger busy. */
  private static final int BYTES_ON_THEIR_WAY = 6 << 20;

  /** About a review's answers. With less room, most of its reads would be in vain. */
  private static final int BYTES_A_REVIEW = 256 << 10;

  /** The highest of a log's answers to one dispute. They are all of one node, so few will do. */
  private static final int ANSWERS_A_LOOK = 16;

  /** Any number of logs may name a dispute's accounts. */
  private static final int LOOKS_A_REVIEW = 2048;

  /** Beyond this a log's reads wait for the next review. A whole review of usual records fits. */
  private static final int READ_BYTES_A_REVIEW = 2 << 20;

  /** What a value counts for that was cut short, and so may have been of any length. */
  private static final int LONG_VALUE_BYTES = READ_BYTES_A_REVIEW / 8;

  /** Few enough that their answers do not wait long for each other. */
  private static final int DISPUTES_A_REVIEW = 512;

  private final int repeatBlocks;
  private final int halfWindow;

  /** By subject. */
  private final Map<Blob, Watched> open = new ConcurrentHashMap<>();

  /** The disputes that no log has been read for yet. */
  private final DueWindows due = new DueWindows();

  private final Map<Holdings, LogWatch> logs = new ConcurrentHashMap<>();
  private final Queue<Holdings> turns = new ArrayDeque<>();
  private final AtomicLong bytesOnTheirWay = new AtomicLong();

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
    return open.containsKey(Alarm.subjectOf(key));
  }

  /** False if {@link #onSave} would have nothing to submit. Any thread may call it. */
  public boolean mayAnswer(Write write) {
    Watched dispute = open.get(Alarm.subjectOf(write.key()));
    byte[] value = write.value();
    return dispute != null && value != null && dispute.answerIn(value) != null;
  }

  /** Takes some of a block's news, before {@link #onBlock} ends it. */
  public void onAlarms(long height, List<Alarm> alarms) {
    for (Alarm alarm : alarms) {
      if (alarm.isOpen()) {
        note(Watched.of(alarm, height));
      } else {
        open.remove(alarm.subject());
      }
    }
  }

  /** Notes what needs a {@link #review}. It reads no record. */
  public void onBlock(Block block) {
    height = block.height();
    onAlarms(height, Alarm.allOf(block.statuses()));
    // The ledger sends nothing when a window runs to its end.
    open.values()
        .removeIf(
            dispute -> dispute.end() <= height || (block.snapshot() && dispute.seenAt() != height));
    logs.values().forEach(watch -> watch.onBlock(height));
  }

  /**
   * The ledger has replied to an answer, or could not be reached. Call it once for each that was
   * given to submit. Any thread may.
   */
  public void onReply(Found sent) {
    LogWatch watch = Objects.requireNonNull(logs.get(sent.log()));
    watch.onTheirWay.computeIfPresent(
        Watched.subjectOf(sent.answer()), (_, count) -> count > 1 ? count - 1 : null);
    charge(watch, -sent.bytes());
  }

  /**
   * A log's records have changed without {@link #onSave}, so every dispute needs a {@link #review}.
   */
  public void onRecordsReplaced(Holdings log) {
    watchOf(log).onRecordsReplaced();
  }

  public boolean isReviewDue() {
    return !due.isEmpty() || withRoom().anyMatch(LogWatch::isReviewDue);
  }

  /** How many reviews are due, or 0 if one of them may be of a window that is half over. */
  public int reviewsThatCanWait() {
    List<DueWindows> all =
        Stream.concat(Stream.of(due), withRoom().map(watch -> watch.due)).toList();
    return withRoom().anyMatch(LogWatch::isSweeping)
            || all.stream().anyMatch(some -> some.anyEndsBy(height + halfWindow))
        ? 0
        : Math.ceilDiv(all.stream().mapToInt(DueWindows::size).sum(), DISPUTES_A_REVIEW);
  }

  /** Looks at some of the disputes that need it, the most urgent first. Returns what to submit. */
  public List<Found> review(Holdings holdings) {
    Set<Look> looks = takeInTurn(DISPUTES_A_REVIEW, LogWatch::isReviewDue, LogWatch::takeDue);
    for (int taken = 0;
        taken < DISPUTES_A_REVIEW && looks.size() < LOOKS_A_REVIEW && !due.isEmpty(); ) {
      if (open.get(due.takeSoonest()) instanceof Watched dispute) {
        taken++;
        for (int account : dispute.defenders()) {
          holdings.logsOf(account).forEach(log -> looks.add(new Look(log, dispute)));
        }
      }
    }
    return review(List.copyOf(looks), holdings, (watch, dispute) -> watch.due.add(dispute));
  }

  public boolean isFurtherReviewDue() {
    return withRoom().anyMatch(watch -> !watch.further.isEmpty());
  }

  /**
   * Looks at so many answered disputes at most. Call it again only when its answers have reached
   * the ledger, so that no first answer waits behind more than these.
   */
  public List<Found> reviewFurther(Holdings holdings, int most) {
    Set<Look> looks =
        takeInTurn(most, watch -> !watch.further.isEmpty(), watch -> watch.further.removeFirst());
    return review(
        List.copyOf(looks), holdings, (watch, dispute) -> watch.further.add(dispute.subject()));
  }

  /** A log that has had its share, of reads or of answers, is looked at again later. */
  private List<Found> review(
      List<Look> looks, Holdings holdings, BiConsumer<LogWatch, Watched> later) {
    Map<Holdings, Integer> bytesRead = new ConcurrentHashMap<>();
    var results =
        holdings
            .readAll(
                looks.stream()
                    .<Supplier<Optional<List<Answer>>>>map(look -> () -> read(look, bytesRead))
                    .toList())
            .iterator();
    List<Found> found = new ArrayList<>();
    for (Look look : looks) {
      List<Answer> answers = results.next().orElse(null);
      if (answers == null || (!answers.isEmpty() && !hasRoom(watchOf(look.log), 0))) {
        later.accept(watchOf(look.log), look.dispute);
      } else if (!answers.isEmpty()) {
        found.addAll(answer(look, answers));
      }
    }
    return found;
  }

  /**
   * Returns a window's first answer if it is in this write, which must be among the holdings from
   * now on.
   */
  public List<Found> onSave(Holdings log, Write write) {
    Watched dispute = open.get(Alarm.subjectOf(write.key()));
    byte[] value = write.value();
    if (dispute == null || value == null || !dispute.isDefendedBy(Records.account(write.key()))) {
      return List.of();
    }
    Answer answer = dispute.answerIn(value);
    if (answer != null) {
      LogWatch watch = watchOf(log);
      if (!watch.own(dispute).isFirst(answer.rank())) {
        watch.further.add(dispute.subject());
      } else if (hasRoom(watch, 0)) {
        return answer(new Look(log, dispute), List.of(answer));
      } else {
        watch.due.add(dispute);
      }
    }
    return List.of();
  }

  /** What the holdings have against one claim, for a caller that keeps its own calendar. */
  public static List<Answer> against(Alarm alarm, Holdings holdings) {
    Watched dispute = Watched.of(alarm, 0);
    return best(dispute, valuesOf(dispute, holdings));
  }

  /** Empty if the log has had its share of this review's reads. */
  private static Optional<List<Answer>> read(Look look, Map<Holdings, Integer> bytesRead) {
    if (bytesRead.getOrDefault(look.log, 0) >= READ_BYTES_A_REVIEW) {
      return Optional.empty();
    }
    List<byte[]> values = valuesOf(look.dispute, look.log);
    for (byte[] value : values) {
      bytesRead.merge(
          look.log,
          value.length < Records.ANSWER_PART ? value.length : LONG_VALUE_BYTES,
          Integer::sum);
    }
    return Optional.of(best(look.dispute, values));
  }

  private static List<byte[]> valuesOf(Watched dispute, Holdings log) {
    List<byte[]> values = new ArrayList<>();
    dispute.keys().forEach(key -> values.addAll(log.values(key)));
    return values;
  }

  private static List<Answer> best(Watched dispute, List<byte[]> values) {
    return dispute.answersIn(values).stream()
        .sorted(Comparator.comparingLong(Answer::rank).reversed())
        .limit(ANSWERS_A_LOOK)
        .toList();
  }

  private void note(Watched seen) {
    Watched before = open.get(seen.subject());
    Watched dispute = before == null ? seen : seen.after(before);
    open.put(dispute.subject(), dispute);
    // The ledger keeps the newest term that it has shown, so what added nothing still does not. A
    // rank can seem to fall when the statuses of a snapshot were taken and its replica was then
    // lost.
    if (before == null
        || before.end() != dispute.end()
        || before.shown().rank() > dispute.shown().rank()) {
      due.add(dispute);
    }
  }

  private LogWatch watchOf(Holdings log) {
    return logs.computeIfAbsent(
        log,
        _ -> {
          turns.add(log);
          return new LogWatch(open);
        });
  }

  /** A log may have as much on its way as stays free, and always one answer. */
  private boolean hasRoom(LogWatch watch, int bytes) {
    long own = watch.bytesOnTheirWay.get();
    return own == 0 || own + bytes < BYTES_ON_THEIR_WAY - bytesOnTheirWay.get();
  }

  private Stream<LogWatch> withRoom() {
    return logs.values().stream().filter(watch -> hasRoom(watch, BYTES_A_REVIEW));
  }

  private void charge(LogWatch watch, int bytes) {
    watch.bytesOnTheirWay.addAndGet(bytes);
    bytesOnTheirWay.addAndGet(bytes);
  }

  private Set<Look> takeInTurn(
      int most, Predicate<LogWatch> hasMore, Function<LogWatch, Blob> next) {
    Set<Look> looks = new LinkedHashSet<>();
    for (int idle = 0; looks.size() < most && idle < turns.size(); ) {
      Holdings log = turns.remove();
      turns.add(log);
      LogWatch watch = watchOf(log);
      idle = hasMore.test(watch) && hasRoom(watch, BYTES_A_REVIEW) ? 0 : idle + 1;
      if (idle == 0 && open.get(next.apply(watch)) instanceof Watched dispute) {
        looks.add(new Look(log, dispute));
      }
    }
    return looks;
  }

  private List<Found> answer(Look look, List<Answer> answers) {
    LogWatch watch = watchOf(look.log);
    boolean endIsNear = look.dispute.end() - height <= 2L * repeatBlocks;
    Given answered = answers.stream().map(Given::of).reduce(Given.NOTHING, Given::and);
    watch.onAnswered(look.dispute, answered, height + (endIsNear ? 1 : repeatBlocks));
    List<Found> sent = new ArrayList<>();
    for (Answer answer : answers) {
      if (hasRoom(watch, 0)) {
        sent.add(new Found(look.log, answer, answer.encode().length));
        charge(watch, sent.getLast().bytes);
      }
    }
    watch.onTheirWay.merge(look.dispute.subject(), sent.size(), Integer::sum);
    return sent;
  }
}
