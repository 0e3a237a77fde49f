package org.keelrow.protocol.party.channel;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.party.core.Stored;

/**
 * What a hub has withdrawn alone from a channel, or is withdrawing, in advance of the removal of
 * proxies that owe it money.
 */
final class Advances extends Stored.Part implements Writable {
  /** A lone withdrawal that is on its way to the ledger, or in its window. */
  record Request(long sequence, long total, long expiry) implements Writable {
    @Override
    public void write(Out out) {
      out.count(sequence).count(total).count(expiry);
    }
  }

  private static final int MOST_BYTES = (1 << MerkleTree.MAX_DEPTH) / Byte.SIZE;

  /** The slots whose proxies are covered once it has withdrawn {@link #target} in all. */
  private final BitSet asked;

  /** Those that are covered. */
  private final BitSet paid;

  private long target;
  private long drawn;
  private @Nullable Request request;

  private Advances(BitSet asked, BitSet paid, long target, long drawn, @Nullable Request request) {
    this.asked = asked;
    this.paid = paid;
    this.target = target;
    this.drawn = drawn;
    this.request = request;
  }

  static Advances none() {
    return new Advances(new BitSet(0), new BitSet(0), 0, 0, null);
  }

  static Advances read(In in) {
    return new Advances(
        BitSet.valueOf(in.bytes(MOST_BYTES)),
        BitSet.valueOf(in.bytes(MOST_BYTES)),
        in.cents(),
        in.cents(),
        in.maybe(i -> new Request(i.count(), i.cents(), i.count())));
  }

  boolean isEmpty() {
    return !awaitsRemovals() && drawn == 0;
  }

  boolean awaitsRemovals() {
    return request != null || !asked.isEmpty() || !paid.isEmpty();
  }

  @Nullable Request request() {
    return request;
  }

  boolean isAsked(int slot) {
    return asked.get(slot);
  }

  boolean isPaid(int slot) {
    return paid.get(slot);
  }

  long target() {
    return target;
  }

  /** What it has taken out, and not put back. */
  long drawn() {
    return drawn;
  }

  void add(int slot, long share, long withdrawn) {
    asked.set(slot);
    target = Math.max(target, withdrawn) + share;
    save();
  }

  void begin(Request next) {
    request = next;
    changed();
  }

  void onWithdrawn(long cents) {
    drawn += cents;
    save();
  }

  /** The request is over, and the hub has now withdrawn so much in all. */
  void end(long withdrawn) {
    request = null;
    if (withdrawn >= target) {
      paid.or(asked);
      asked.clear();
    }
    target = asked.isEmpty() ? 0 : target;
    changed();
  }

  /** A version that removes this slot's proxy counts. */
  void onRemoved(int slot) {
    if (!paid.get(slot) && !asked.get(slot)) {
      return;
    }
    if (asked.get(slot) && request == null) {
      // The target has its share, so it is added up afresh.
      asked.clear();
      target = 0;
    }
    asked.clear(slot);
    paid.clear(slot);
    save();
  }

  void putBack(long cents) {
    drawn = Math.max(0, drawn - cents);
    save();
  }

  @Override
  public void write(Out out) {
    out.bytes(asked.toByteArray())
        .bytes(paid.toByteArray())
        .count(target)
        .count(drawn)
        .maybe(request);
  }
}
