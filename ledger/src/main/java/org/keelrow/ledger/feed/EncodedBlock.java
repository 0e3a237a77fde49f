package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** A block encoded and indexed once, from which each follower's share is only copied. */
public final class EncodedBlock {
  private static final int NO_LINK = -1;
  private static final int USUAL_STATUS_BYTES = 80;

  /** Neighbouring statuses are copied together, up to about this much. */
  private static final int RUN_BYTES = 16 << 10;

  private final Block header;

  /** The height and the lanes, and then the statuses. */
  private final byte[] bytes;

  /** Where each status starts, and where the last ends. */
  private final int[] starts;

  private final BitSet forEveryone = new BitSet();

  // Each account's statuses are a chain of links. A link is a status and the link before.
  private final Int2IntOpenHashMap lastLinks = new Int2IntOpenHashMap();
  private final IntArrayList links;

  public EncodedBlock(Block block) {
    int count = block.statuses().size();
    this.header = new Block(block.height(), false, block.byLane(), List.of());
    this.starts = new int[count + 1];
    this.links = new IntArrayList(10 * count);
    lastLinks.defaultReturnValue(NO_LINK);
    Out out =
        new Out(USUAL_STATUS_BYTES * (count + 1)).count(block.height()).counts(block.byLane());
    int index = 0;
    for (Status status : block.statuses()) {
      starts[index] = out.size();
      out.put(status);
      index(status, index++);
    }
    starts[count] = out.size();
    links.trim();
    this.bytes = out.toBytes();
  }

  private void index(Status status, int index) {
    if (status.isPublic()) {
      forEveryone.set(index);
    }
    for (int account : status.accounts()) {
      int before = lastLinks.put(account, links.size());
      links.add(index);
      links.add(before);
    }
  }

  /** The block without its statuses. */
  Block header() {
    return header;
  }

  /** Stored digests depend on these bytes, so they are as fixed as the rules that made them. */
  public Hash digest() {
    return Hash.of(bytes);
  }

  /** The hash of the statuses that a follower of these accounts, or of all, is sent. */
  public Hash shareOf(@Nullable IntSet accounts) {
    Out out = new Out();
    partsFor(accounts).statuses().forEachRemaining(out::raw);
    return Hash.of(out.toBytes());
  }

  long heapBytes() {
    return bytes.length + Integer.BYTES * (4L * lastLinks.size() + starts.length + links.size());
  }

  /** The share of a follower of these accounts, or of all. */
  Parts partsFor(@Nullable IntSet accounts) {
    BitSet picked = new BitSet();
    if (accounts == null) {
      picked.set(0, starts.length - 1);
    } else {
      picked.or(forEveryone);
      IntSet fewer = accounts.size() < lastLinks.size() ? accounts : lastLinks.keySet();
      fewer.forEach(
          account -> {
            int link = accounts.contains(account) ? lastLinks.get(account) : NO_LINK;
            for (; link != NO_LINK; link = links.getInt(link + 1)) {
              picked.set(links.getInt(link));
            }
          });
    }
    return new Parts(header, runsOf(picked));
  }

  private Iterator<byte[]> runsOf(BitSet picked) {
    return new Iterator<>() {
      private int first = picked.nextSetBit(0);

      @Override
      public boolean hasNext() {
        return first >= 0;
      }

      @Override
      public byte[] next() {
        int from = starts[first];
        int end = first + 1;
        while (picked.get(end) && starts[end] - from < RUN_BYTES) {
          end++;
        }
        first = picked.nextSetBit(end);
        return Arrays.copyOfRange(bytes, from, starts[end]);
      }
    };
  }
}
