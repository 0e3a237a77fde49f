package org.keelrow.protocol.watch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.store.Alarm;
import org.keelrow.protocol.store.Records;

/**
 * The little that a watchtower needs of an open window. A mass exit has hundreds of thousands, and
 * their whole statuses would fill a keeper's heap.
 *
 * @param subject the part of the record key that all parties to the dispute share
 * @param shown what the ledger shows
 * @param end the window's last block
 * @param seenAt the height of the block that it was last seen in
 * @param defenders the accounts whose records may answer it
 * @param firstAnswer the rank of the first answer that was given in this window
 */
record Watched(
    Blob subject, Given shown, long end, long seenAt, int[] defenders, long firstAnswer) {
  private static final long NO_ANSWER = Long.MIN_VALUE;

  static Watched of(Alarm alarm, long height) {
    int[] defenders = alarm.accounts().stream().mapToInt(Integer::intValue).toArray();
    return new Watched(alarm.subject(), alarm.shown(), alarm.end(), height, defenders, NO_ANSWER);
  }

  static Blob subjectOf(Answer answer) {
    byte[] key =
        switch (answer) {
          case Answer.OnChannel on ->
              Records.key(0, Records.Kind.CHANNEL, on.version().body().channel());
          case Answer.OnContract on ->
              Records.key(0, Records.Kind.CONTRACT, on.version().body().contract());
          case Answer.OnLease on -> Records.key(0, Records.Kind.LEASE, on.lease());
        };
    return Alarm.subjectOf(key);
  }

  /** The same, but with an earlier one's equal subject, so that the heap holds only one. */
  Watched after(Watched earlier) {
    long first = earlier.end == end ? earlier.firstAnswer : NO_ANSWER;
    return new Watched(earlier.subject, shown, end, seenAt, defenders, first);
  }

  Watched firstAnsweredWith(long rank) {
    return new Watched(subject, shown, end, seenAt, defenders, rank);
  }

  /** The first CLOSED counts as a first answer, as it does on the ledger. Nothing follows it. */
  boolean isFirst(long rank) {
    return firstAnswer == NO_ANSWER || (rank == LeaseVersion.CLOSED_RANK && firstAnswer < rank);
  }

  boolean showsFirstAnswer() {
    return firstAnswer != NO_ANSWER && shown.rank() >= firstAnswer;
  }

  boolean isDefendedBy(int account) {
    return Arrays.stream(defenders).anyMatch(defender -> defender == account);
  }

  /** The key of each defender's record. */
  List<byte[]> keys() {
    List<byte[]> keys = new ArrayList<>(defenders.length);
    for (int account : defenders) {
      keys.add(keyOf(account));
    }
    return keys;
  }

  /**
   * Gives every different answer that beats it, not only the highest: a keeper checks no
   * signatures, so one party's forged record must not hide another's true one.
   */
  List<Answer> answersIn(List<byte[]> records) {
    Map<Blob, Answer> answers = new LinkedHashMap<>();
    for (byte[] record : records) {
      Answer answer = answerIn(record);
      if (answer != null) {
        answers.put(new Blob(answer.encode()), answer);
      }
    }
    return List.copyOf(answers.values());
  }

  /** The record's answer, if it adds to what is shown. */
  @Nullable Answer answerIn(byte[] record) {
    try {
      Answer answer = Records.answer(keyOf(0), record);
      return answer != null && Given.of(answer).addsTo(shown) && subjectOf(answer).equals(subject)
          ? answer
          : null;
    } catch (Malformed notARecord) {
      return null; // One node's bad record must not stop the defence of the others.
    }
  }

  private byte[] keyOf(int account) {
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + subject.size());
    return key.putInt(account).put(subject.bytes()).array();
  }
}
