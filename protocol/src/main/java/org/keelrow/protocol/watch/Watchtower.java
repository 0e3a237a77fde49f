package org.keelrow.protocol.watch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 * shows as much or the window ends. Each method returns the answers to submit now.
 *
 * <p>It holds only the status of each open dispute. Records are read when a status changes or a
 * repeat is due, so a block costs time only for those.
 */
public final class Watchtower {
  /** A keeper's records. */
  @FunctionalInterface
  public interface Holdings {
    /** The values that a key has or may have, since a keeper cannot always tell what is saved. */
    List<byte[]> values(byte[] key);
  }

  private record Dispute(Status status, Status.Window window) {}

  private final int repeatBlocks;

  /** By the part of the record key that all parties to a dispute share. */
  private final Map<Blob, Dispute> open = new LinkedHashMap<>();

  /** The disputes to look at again, by height. Those that have ended by then are skipped. */
  private final TreeMap<Long, Set<Blob>> calendar = new TreeMap<>();

  private long height;

  public Watchtower(Params params) {

    this.repeatBlocks = Math.max(1, params.window() / 10);
  }

  public int openDisputes() {
    return open.size();
  }

  public List<Answer> onBlock(Block block, Holdings holdings) {
    height = block.height();
    if (block.snapshot()) {
      open.clear();
      calendar.clear();
    }
    Set<Blob> due = new LinkedHashSet<>();
    for (Status status : block.statuses()) {
      byte[] key = Records.keyOf(0, status);
      Status.Window window = windowOf(status);
      if (key != null && window != null) {
        open.put(subject(key), new Dispute(status, window));
        due.add(subject(key));
      } else if (key != null) {
        open.remove(subject(key));
      }
    }
    while (!calendar.isEmpty() && calendar.firstKey() <= height) {
      due.addAll(calendar.pollFirstEntry().getValue());
    }
    return review(due, holdings);
  }

  /** Checks one write. It must be among the holdings from now on. */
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

  /** Looks at every open dispute, after records have changed without {@link #onSave}. */
  public List<Answer> reviewAll(Holdings holdings) {
    return review(open.keySet(), holdings);
  }

  private List<Answer> review(Set<Blob> subjects, Holdings holdings) {
    List<Answer> answers = new ArrayList<>();
    for (Blob subject : subjects) {
      Dispute dispute = open.get(subject);
      if (dispute != null) {
        List<byte[]> values = new ArrayList<>();
        for (int account : defenders(dispute)) {
          byte[] key = Records.keyOf(account, dispute.status());
          values.addAll(key == null ? List.of() : holdings.values(key));
        }
        answers.addAll(answer(subject, dispute, values));
      }
    }
    return answers;
  }

  /**
   * Gives every different answer that beats the dispute, not only the highest: a keeper checks no
   * signatures, so one party's forged record must not hide another's true one.
   */
  private List<Answer> answer(Blob subject, Dispute dispute, List<byte[]> values) {
    Map<Blob, Answer> answers = new LinkedHashMap<>();
    for (byte[] value : values) {
      Answer answer = answerIn(value);
      if (answer != null && answer.beats(dispute.status())) {
        answers.put(new Blob(answer.encode()), answer);
        boolean endIsNear = dispute.window().end() - height <= 2L * repeatBlocks;
        remind(subject, height + (endIsNear ? 1 : repeatBlocks));
      }
    }
    return List.copyOf(answers.values());
  }

  private void remind(Blob subject, long at) {
    calendar.computeIfAbsent(at, _ -> new LinkedHashSet<>()).add(subject);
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
