package org.keelrow.ledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/**
 * What a follower was shown of one block.
 *
 * @param accounts those that it follows, or absent for all
 * @param statuses the hash of the statuses that it was sent, one after another
 */
public record Sighting(BlockHeader header, @Nullable List<Integer> accounts, Hash statuses) {
  public static final Hash NO_STATUSES = Hash.of(new byte[0]);
}
