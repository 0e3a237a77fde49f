package org.keelrow.node;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.keelrow.protocol.command.Reply;

/**
 * A callback for {@link Host#offer}, of a client whose rights can be cut. What still waits for
 * admission is then refused, and never reaches its party.
 *
 * @param isRevoked must not block, and any thread may ask it
 * @param onTaken runs as the command reaches its party, and must not block either
 */
public record Revocable(BooleanSupplier isRevoked, Runnable onTaken, Consumer<Reply> callback)
    implements Consumer<Reply> {
  @Override
  public void accept(Reply reply) {
    callback.accept(reply);
  }
}
