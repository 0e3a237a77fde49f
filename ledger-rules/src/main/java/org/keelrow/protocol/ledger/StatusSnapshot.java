package org.keelrow.protocol.ledger;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;

/**
 * What a follower is sent first. Any thread may read it while blocks go on.
 *
 * @param head the public statuses, and the follower's balances
 * @param records its leases and contracts, which are decoded and read from disk only as they are
 *     taken
 */
public record StatusSnapshot(Block head, Supplier<Stream<Status>> records) {
  /** All of it on the heap. */
  public Block toBlock() {
    List<Status> all = Stream.concat(head.statuses().stream(), records.get()).toList();
    return new Block(head.height(), true, head.byLane(), all);
  }
}
