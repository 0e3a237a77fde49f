package org.keelrow.ledger.client;

import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * What became of a submission. Without a refusal it is replicated and waits for a block. {@link
 * Refusal#OVERLOADED} means that it may or may not be: send it again.
 */
public record Receipt(@Nullable Refused refusal) implements Writable {
  public static final Receipt QUEUED = new Receipt(null);

  public static Receipt read(In in) {
    return new Receipt(in.maybe(Frames::readRefusal));
  }

  public boolean isQueued() {
    return refusal == null;
  }

  public @Nullable Refusal code() {
    return refusal == null ? null : refusal.code();
  }

  @Override
  public void write(Out out) {
    out.flag(refusal != null);
    if (refusal != null) {
      Frames.writeRefusal(out, refusal);
    }
  }
}
