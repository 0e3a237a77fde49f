package org.keelrow.keeper.client;

import java.nio.ByteBuffer;
import java.util.List;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;

/** Makes the entries of one epoch, one at a time, and follows the digest that they lead to. */
public final class Appender {
  /**
   * A signed entry.
   *
   * @param after for the cache to store once the entry is saved
   */
  @SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never changed.
  public record Signed(Draft draft, byte[] writes, Watermark after) {}

  private final LogKey key;
  private final long origin;
  private final StateDigest digest;

  /** An empty log takes the epoch that begins it as its origin. */
  Appender(LogKey key, Watermark adopted, long epoch) {
    this.key = key;
    this.origin = adopted.position().equals(Position.START) ? epoch : adopted.origin();
    this.digest = adopted.digest().copy();
  }

  public Signed sign(Draft draft, List<Sealer.Batch> batches) {
    ByteBuffer run =
        ByteBuffer.allocate(batches.stream().mapToInt(batch -> batch.run().length).sum());
    for (Sealer.Batch batch : batches) {
      run.put(batch.run());
      digest.add(batch.change());
    }
    return new Signed(
        draft,
        key.notary().entry(draft, origin, run.array(), digest),
        new Watermark(key.id(), draft.position(), origin, digest.copy(), draft.members(), true));
  }
}
