package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Request.Follow;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** A block encoded and indexed once, from which each follower's share is only copied. */
public final class EncodedBlock {
  /** About what the arrays and the index add to each status. */
  private static final int OVERHEAD_BYTES = 64;

  private final Block header;
  private final byte[][] statuses;
  private final BitSet forEveryone = new BitSet();
  private final Int2ObjectMap<IntList> byAccount = new Int2ObjectOpenHashMap<>();
  private final long heapBytes;

  public EncodedBlock(Block block) {
    this.header = new Block(block.height(), false, block.byLane(), List.of());
    this.statuses = new byte[block.statuses().size()][];
    long bytes = 0;
    int index = 0;
    for (Status status : block.statuses()) {
      statuses[index] = status.encode();
      bytes += statuses[index].length + OVERHEAD_BYTES;
      if (status.isPublic()) {
        forEveryone.set(index);
      }
      for (int account : status.accounts()) {
        byAccount.computeIfAbsent(account, _ -> new IntArrayList(2)).add(index);
      }
      index++;
    }
    this.heapBytes = bytes;
  }

  /** The block without its statuses. */
  Block header() {
    return header;
  }

  /** Stored digests depend on these bytes, so they are as fixed as the rules that made them. */
  public Hash digest() {
    Out out = new Out().count(header.height()).counts(header.byLane());
    for (byte[] status : statuses) {
      out.raw(status);
    }
    return Hash.of(out.toBytes());
  }

  /** The hash of the statuses that a follower of these accounts, or of all, is sent. */
  public Hash shareOf(@Nullable IntSet accounts) {
    Out out = new Out();
    partsFor(accounts).statuses().forEachRemaining(out::raw);
    return Hash.of(out.toBytes());
  }

  long heapBytes() {
    return heapBytes;
  }

  /** The share of a follower of these accounts, or of all. */
  Parts partsFor(@Nullable IntSet accounts) {
    if (accounts == null) {
      return new Parts(header, List.of(statuses).iterator());
    }
    BitSet picked =
        accounts.contains(Follow.WITHOUT_DIRECTORY) ? new BitSet() : (BitSet) forEveryone.clone();
    IntSet fewer = accounts.size() < byAccount.size() ? accounts : byAccount.keySet();
    fewer.forEach(
        account -> {
          IntList indexes = byAccount.get(account);
          if (indexes != null && accounts.contains(account)) {
            indexes.forEach(picked::set);
          }
        });
    return new Parts(header, picked.stream().mapToObj(index -> statuses[index]).iterator());
  }
}
