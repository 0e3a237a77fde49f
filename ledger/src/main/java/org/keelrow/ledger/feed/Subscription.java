package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;

/** One follower's place in the {@link Feed}. All its state belongs to the connection's thread. */
public final class Subscription implements AutoCloseable {
  private static final long NOTHING_YET = -1;

  private final Feed feed;
  private final Snapshots snapshots;
  private final Connection connection;
  private final Function<BlockPart, byte[]> framing;
  private final @Nullable IntSet accounts;

  /** The last block sent in full. */
  private long sent;

  private @Nullable Parts sending;
  private CompletableFuture<Void> snapshotSent = CompletableFuture.completedFuture(null);

  /** Starts to send. The replica must have every block that the follower has. */
  public Subscription(
      Feed feed,
      Snapshots snapshots,
      Connection connection,
      Function<BlockPart, byte[]> framing,
      Request.Follow request) {
    this.feed = feed;
    this.snapshots = snapshots;
    this.connection = connection;
    this.framing = framing;
    this.accounts = request.accounts() == null ? null : new IntOpenHashSet(request.accounts());
    this.sent = request.after() == null ? NOTHING_YET : request.after();
    feed.add(this);
    wake();
  }

  /** There may be more to send, or room for it. Any thread may call this. */
  public void wake() {
    connection.execute(this::pump);
  }

  private void pump() {
    if (sending != null && !sending.header().snapshot() && feed.at(sent + 1) == null) {
      // Each follower that stopped reading would otherwise keep a block of its own alive.
      connection.close();
      return;
    }
    while (connection.isWritable()) {
      if (sending == null) {
        sending = nextBlock();
        if (sending == null) {
          return;
        }
      }
      if (sending.header().height() > feed.height()) {
        return; // A snapshot is taken from a state that may not be agreed yet.
      }
      BlockPart part = sending.next();
      connection.send(framing.apply(part));
      if (part.last()) {
        sent = part.height();
        sending = null;
        snapshotSent.complete(null);
      }
    }
  }

  private @Nullable Parts nextBlock() {
    if (!snapshotSent.isDone() || sent >= feed.height()) {
      return null;
    }
    EncodedBlock next = feed.at(sent + 1);
    if (next != null) {
      return next.partsFor(accounts);
    }
    snapshotSent = new CompletableFuture<>();
    snapshotSent.exceptionally(this::giveUp);
    snapshots.take(
        Client.on(connection),
        accounts,
        snapshotSent,
        taken -> connection.execute(() -> send(taken)));
    return null;
  }

  private void send(Parts snapshot) {
    sending = snapshot;
    pump();
  }

  private @Nullable Void giveUp(Throwable tooSlow) {
    connection.close();
    return null;
  }

  @Override
  public void close() {
    feed.remove(this);
    snapshotSent.complete(null);
  }
}
