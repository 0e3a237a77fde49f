package org.keelrow.protocol.command;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * A request that waits for a second token, or has its approval and has not been taken yet.
 *
 * @param request the id under which its party knows the request
 * @param cents the most that it may cost under this approval
 * @param expiry the last height at which it can be taken
 * @param approver empty until it is approved
 */
public record Proposal(
    long request, String token, Blob asked, long cents, long expiry, String approver)
    implements Writable {
  /** The cost of what has no price, such as a change of policy. That always waits. */
  public static final long UNWEIGHED = In.MAX_CENTS;

  /** Starts the id of its note. A blotter row's id is UTF-8, which never has this byte. */
  public static final int NOTE = 0xFD;

  public static final int MOST_BYTES = 64 << 10;
  public static final int MAX_TOKEN = 100;

  private static final int FORMAT = 1;

  public static Proposal read(In in) {
    return new Proposal(
        in.format(FORMAT).i64(),
        in.text(MAX_TOKEN),
        Blob.read(in, MOST_BYTES),
        in.cents(),
        in.count(),
        in.text(MAX_TOKEN));
  }

  /** What an approver names. It stands for all that they are shown. */
  public String code() {
    return Hash.of(approvedBy("").encode()).toString().substring(0, 24);
  }

  public boolean isApproved() {
    return !approver.isEmpty();
  }

  public Proposal approvedBy(String second) {
    return new Proposal(request, token, asked, cents, expiry, second);
  }

  @Override
  public void write(Out out) {
    out.u8(FORMAT).i64(request).text(token).put(asked).count(cents).count(expiry).text(approver);
  }
}
