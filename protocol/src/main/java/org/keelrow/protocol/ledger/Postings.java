package org.keelrow.protocol.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * Each account's latest {@link Posting}s. They are no part of the ledger's state. When room runs
 * out, the accounts that have the most lose their oldest, so a busy one cannot crowd out the rest.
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
  }

  private static final class Draft {
    Status.@Nullable Balance balance;
    final List<Status.Channel> channels = new ArrayList<>();
    final List<Posting.Payout> payouts = new ArrayList<>();
  }

  private final long mostBytes;
  private final Map<Integer, OfAccount> accounts = new HashMap<>();
  private long bytes;

  public Postings(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Takes the next block. */
  public void add(Block block) {
    Map<Integer, Draft> drafts = new HashMap<>();
    for (Status status : block.statuses()) {
      Consumer<Draft> note =
          switch (status) {
            case Status.Balance balance -> draft -> draft.balance = balance;
            case Status.Channel channel -> draft -> draft.channels.add(channel);
            case Status.Lease lease when Posting.Payout.in(lease) instanceof Posting.Payout paid ->
                draft -> draft.payouts.add(paid);
            default -> null;
          };
      if (note != null) {
        status.accounts().forEach(id -> note.accept(drafts.computeIfAbsent(id, _ -> new Draft())));
      }
    }
    drafts.forEach(
        (account, draft) -> {
          var posting = new Posting(block.height(), draft.balance, draft.channels, draft.payouts);
          keep(account, new Kept(block.height(), posting.encode()));
        });
  }

  /** The account's encoded postings after a height, oldest first. */
  public List<Blob> after(int account, long height) {
    OfAccount own = accounts.get(account);
    return own == null
        ? List.of()
        : own.kept.reversed().stream()
            .takeWhile(kept -> kept.height > height)
            .map(kept -> new Blob(kept.encoded))
            .toList()
            .reversed();
  }

  /** A copy, which any thread may write, in a chunk for each account. */
  public Consumer<Consumer<byte[]>> freeze() {
    Map<Integer, List<Kept>> copy = new HashMap<>();
    accounts.forEach((account, own) -> copy.put(account, List.copyOf(own.kept)));
    return chunks ->
        copy.forEach(
            (account, all) -> {
              Out out = new Out().count(account);
              all.forEach(kept -> out.count(kept.height).bytes(kept.encoded));
              chunks.accept(out.toBytes());
            });
  }

  /** Replaces all with what was frozen. */
  public void restore(Iterator<byte[]> chunks) {
    accounts.clear();
    bytes = 0;
    while (chunks.hasNext()) {
      In in = new In(chunks.next());
      int account = in.id();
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
      int freed = own.kept.remove().bytes();
      own.bytes -= freed;
      bytes -= freed;
    }
  }
}
