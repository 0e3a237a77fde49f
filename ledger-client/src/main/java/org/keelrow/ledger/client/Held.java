package org.keelrow.ledger.client;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * One object as the ledger holds it.
 *
 * @param version the highest version shown, with its signatures, if the ledger keeps one
 */
public record Held(long height, Status status, @Nullable Answer version) implements Writable {
  public static Held read(In in) {
    return new Held(in.count(), Status.read(in), in.maybe(Answer::read));
  }

  @Override
  public void write(Out out) {
    out.count(height).put(status).maybe(version);
  }
}
