package org.keelrow.protocol.store;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * All that a defender is told of a window. Its bytes are frozen, and hold no status or signed
 * document, so a keeper can read those of any later edition. See journal/rolling-upgrades.md.
 *
 * @param subject the key of the record that would answer it, after the account
 * @param accounts those whose records may answer it
 * @param shown what the ledger shows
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

  public static Alarm read(In in) {
    Blob subject = Blob.read(in, Records.MAX_KEY - Integer.BYTES);
    Malformed.unless(subject.size() > 0, "an alarm about nothing");
    return new Alarm(
        subject, in.list(MAX_ACCOUNTS, In::id), new Given(in.count(), in.id()), in.count());
  }

  public boolean isOpen() {
    return end > 0;
  }

  @Override
  public void write(Out out) {
    out.put(subject).counts(accounts).count(shown.rank()).count(shown.term()).count(end);
  }
}
