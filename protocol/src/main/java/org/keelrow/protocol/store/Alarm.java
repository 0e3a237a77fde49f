package org.keelrow.protocol.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * All that a defender is told of a window. Its bytes are frozen, and hold no status or signed
 * document, so a keeper can read those of any later edition. See journal/rolling-upgrades.md.
 *
 * @param subject the key of the record that would answer it, after the account
 * @param accounts those whose records may answer it
 * @param shown what the ledger shows, or less
 * @param end the window's last block, or 0 if there is none now
 */
public record Alarm(Blob subject, List<Integer> accounts, Given shown, long end)
    implements Writable {
  private static final int MAX_ACCOUNTS = 1024;

  /** Null for a status of something that never has a window. */
  public static @Nullable Alarm of(Status status) {
    byte[] key = Records.keyOf(0, status);
    if (key == null) {
      return null;
    }
    return status.answerWindow() instanceof Status.Window window
        ? new Alarm(subjectOf(key), status.accounts(), Given.shownBy(status), window.end())
        : new Alarm(subjectOf(key), List.of(), Given.NOTHING, 0);
  }

  public static List<Alarm> allOf(List<Status> statuses) {
    return statuses.stream()
        .<Alarm>mapMulti(
            (status, found) -> {
              if (of(status) instanceof Alarm alarm) {
                found.accept(alarm);
              }
            })
        .toList();
  }

  public static Blob subjectOf(byte[] key) {
    return new Blob(Arrays.copyOfRange(key, Integer.BYTES, key.length));
  }

  /**
   * Empty if a field is out of range. It is read to its end all the same, so that one member's
   * alarm cannot cost a defender those that follow it.
   */
  public static Optional<Alarm> read(In in) {
    byte[] subject = in.bytes(Integer.MAX_VALUE);
    List<Long> accounts = in.list(Integer.MAX_VALUE, Alarm::anyNumber);
    long rank = anyNumber(in);
    long term = anyNumber(in);
    long end = anyNumber(in);
    if (subject.length == 0
        || subject.length > Records.MAX_KEY - Integer.BYTES
        || accounts.size() > MAX_ACCOUNTS
        || accounts.stream().anyMatch(account -> account > Integer.MAX_VALUE)
        || term > Integer.MAX_VALUE
        || end > In.MAX_COUNT) {
      return Optional.empty();
    }
    List<Integer> ids = accounts.stream().map(Long::intValue).toList();
    return Optional.of(new Alarm(new Blob(subject), ids, new Given(rank, (int) term), end));
  }

  private static long anyNumber(In in) {
    return in.upTo(Long.MAX_VALUE);
  }

  public boolean isOpen() {
    return end > 0;
  }

  /**
   * A lease's rank can pass what a keeper of 0.9.0 reads, so it is capped. A keeper's own ranks are
   * not, so it may then send an answer that the ledger has no use for, but withholds none.
   */
  @Override
  public void write(Out out) {
    long rank = Math.min(shown.rank(), In.MAX_COUNT);
    out.put(subject).counts(accounts).count(rank).count(shown.term()).count(end);
  }
}
