package org.keelrow.protocol.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Each account's latest {@link Posting}s, on the heap. Replicas keep here only those from before
 * their archive began. When room runs out, the accounts that have the most lose their oldest.
 */
public final class Postings {
  /** One account's fit in a reply. */
  public static final int MOST_BYTES_AN_ACCOUNT = 4 << 20;

  /** About what the heap adds to each. */
  private static final int OVERHEAD_BYTES = 48;

  private record Kept(long height, byte[] encoded) {
    int bytes() {
      return encoded.length + OVERHEAD_BYTES;
    }
  }

  private static final class OfAccount {
    final Deque<Kept> kept = new ArrayDeque<>(2);
    long bytes;
    long droppedThrough;
  }

  private static final class Draft {
    Status.@Nullable Balance balance;
    final List<Status.Channel> channels = new ArrayList<>();
    final List<Posting.Payout> payouts = new ArrayList<>();
    final List<Payment> payments = new ArrayList<>();
  }

  private final long mostBytes;
  private final Map<Integer, OfAccount> accounts = new HashMap<>();
  private long bytes;
  private long lastBlock;

  /** It has been given every block after this one. */
  private long knownAfter;

  public Postings(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Takes the next block.
   *
   * @param inClosedChannels the parties of a lease's channels that have closed
   */
  public void add(Block block, Function<Hash, Set<Integer>> inClosedChannels) {
    knownAfter = block.height() > lastBlock + 1 ? block.height() - 1 : knownAfter;
    lastBlock = block.height();
    in(block, inClosedChannels)
        .forEach((account, posting) -> keep(account, new Kept(block.height(), posting.encode())));
  }

  /** A block's postings by account. Replicas archive them, so they are as fixed as the block. */
  public static SortedMap<Integer, Posting> in(
      Block block, Function<Hash, Set<Integer>> inClosedChannels) {
    Map<Integer, Draft> drafts = new HashMap<>();
    IntFunction<Draft> draft = id -> drafts.computeIfAbsent(id, _ -> new Draft());
    for (Status status : block.statuses()) {
      switch (status) {
        case Status.Balance balance -> draft.apply(balance.account()).balance = balance;
        case Status.Channel channel ->
            channel.accounts().forEach(id -> draft.apply(id).channels.add(channel));
        case Payment payment ->
            payment.accounts().forEach(id -> draft.apply(id).payments.add(payment));
        case Status.Lease lease when lease.verdict() != null -> {
          Set<Integer> waiting = inClosedChannels.apply(lease.address());
          for (int id : lease.accounts()) {
            if (waiting.contains(id) || Posting.Payout.reaches(id, lease)) {
              draft.apply(id).payouts.add(Posting.Payout.in(lease));
            }
          }
        }
        default -> {}
      }
    }
    SortedMap<Integer, Posting> postings = new TreeMap<>();
    drafts.forEach(
        (id, own) ->
            postings.put(
                id,
                new Posting(block.height(), own.balance, own.channels, own.payouts, own.payments)));
    return postings;
  }

  /**
   * The account's encoded postings after a height, oldest first. They start with a {@link
   * Posting#gap} if there may have been more.
   */
  public List<Blob> after(int account, long height) {
    OfAccount own = accounts.getOrDefault(account, new OfAccount());
    long unknown = lastBlock == 0 ? height + 1 : Math.max(knownAfter, own.droppedThrough);
    List<Blob> found = new ArrayList<>();
    own.kept.reversed().stream()
        .takeWhile(kept -> kept.height > Math.max(height, unknown))
        .forEach(kept -> found.add(new Blob(kept.encoded)));
    if (unknown > height) {
      found.add(new Blob(Posting.gap(unknown).encode()));
    }
    return found.reversed();
  }

  /** A copy, which any thread may write, in a chunk of heights and one for each account. */
  public Consumer<Consumer<byte[]>> freeze() {
    record Copy(int account, long droppedThrough, List<Kept> kept) {}
    byte[] heights = new Out().count(knownAfter).count(lastBlock).toBytes();
    List<Copy> copies = new ArrayList<>();
    accounts.forEach(
        (id, own) -> copies.add(new Copy(id, own.droppedThrough, List.copyOf(own.kept))));
    return chunks -> {
      chunks.accept(heights);
      for (Copy copy : copies) {
        Out out = new Out().count(copy.account).count(copy.droppedThrough);
        copy.kept.forEach(kept -> out.count(kept.height).bytes(kept.encoded));
        chunks.accept(out.toBytes());
      }
    };
  }

  /** Replaces all with what was frozen. With no chunks, nothing is known of the past. */
  public void restore(Iterator<byte[]> chunks) {
    accounts.clear();
    bytes = 0;
    knownAfter = 0;
    lastBlock = 0;
    if (chunks.hasNext()) {
      In in = new In(chunks.next());
      knownAfter = in.count();
      lastBlock = in.count();
    }
    while (chunks.hasNext()) {
      In in = new In(chunks.next());
      int account = in.id();
      accounts.computeIfAbsent(account, _ -> new OfAccount()).droppedThrough = in.count();
      while (!in.isDone()) {
        keep(account, new Kept(in.count(), in.bytes(MOST_BYTES_AN_ACCOUNT)));
      }
    }
  }

  private void keep(int account, Kept posting) {
    OfAccount own = accounts.computeIfAbsent(account, _ -> new OfAccount());
    own.kept.add(posting);
    own.bytes += posting.bytes();
    bytes += posting.bytes();
    trim(own, MOST_BYTES_AN_ACCOUNT);
    if (bytes > mostBytes) {
      makeRoom();
    }
  }

  /** It frees a tenth, since it visits every account. */
  private void makeRoom() {
    long limit = accounts.values().stream().mapToLong(own -> own.bytes).max().orElse(0);
    while (bytes > mostBytes - mostBytes / 10) {
      limit = limit * 7 / 8;
      for (OfAccount own : accounts.values()) {
        trim(own, limit);
      }
    }
  }

  private void trim(OfAccount own, long limit) {
    while (own.bytes > limit) {
      own.droppedThrough = own.kept.element().height;
      int freed = own.kept.remove().bytes();
      own.bytes -= freed;
      bytes -= freed;
    }
  }
}
