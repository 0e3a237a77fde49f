package org.keelrow.ledger.feed;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.protocol.codec.Blob;

/** One follower's place in the {@link Feed}. All its state belongs to the connection's thread. */
public final class Subscription implements AutoCloseable {
  private static final long NOTHING_YET = -1;

  private final Feed feed;
  private final Snapshots snapshots;
  private final Connection connection;
  private final Consumer<BlockPart> sender;
  private final @Nullable IntSet accounts;

  private final CompletableFuture<Void> begun = new CompletableFuture<>();

  /** Those that the follower has, until its snapshot is asked for. */
  private Blob pages;

  /** The last block sent in full. */
  private long sent;

  private @Nullable Parts sending;
  private Snapshots.@Nullable Sending snapshot;

  /** That snapshot's next part, once it has been cut. */
  private @Nullable BlockPart snapshotPart;

  private boolean closed;

  /** Starts to send. The replica must have every block that the follower has. */
  public Subscription(
      Feed feed,
      Snapshots snapshots,
      Connection connection,
      Consumer<BlockPart> sender,
      Request.Follow request) {
    this.feed = feed;
    this.snapshots = snapshots;
    this.connection = connection;
    this.sender = sender;
    this.accounts = request.accounts() == null ? null : new IntOpenHashSet(request.accounts());
    this.sent = request.after() == null ? NOTHING_YET : request.after();
    this.pages = request.after() == null && request.pages() != null ? request.pages() : Blob.EMPTY;
    feed.add(this);
    wake();
  }

  /** Done once it has sent anything. */
  public CompletableFuture<Void> begun() {
    return begun;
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
    while (!closed && connection.isWritable()) {
      BlockPart part = snapshot == null ? nextOfBlock() : nextOf(snapshot);
      if (part == null) {
        return;
      }
      sender.accept(part);
      begun.complete(null);
      if (part.last()) {
        sent = part.height();
        sending = null;
        endSnapshot();
      }
    }
  }

  private @Nullable BlockPart nextOfBlock() {
    if (sending == null && sent < feed.height()) {
      EncodedBlock next = feed.at(sent + 1);
      if (accounts != null && accounts.contains(Request.Follow.ONLY_WINDOWS)) {
        sending = feed.windowsAfter(sent, accounts, !connection.greeting().goesByEditions());
      } else if (next == null) {
        snapshot = snapshots.take(Client.on(connection), accounts, pages);
        pages = Blob.EMPTY;
        snapshot.done.exceptionally(this::giveUp);
        askForPart(snapshot);
      } else {
        sending = next.partsFor(accounts);
      }
    }
    return sending == null ? null : sending.next();
  }

  private @Nullable BlockPart nextOf(Snapshots.Sending taken) {
    BlockPart part = snapshotPart;
    // A snapshot is taken from a state that may not be agreed yet.
    if (part == null || part.height() > feed.height()) {
      return null;
    }
    snapshotPart = null;
    if (!part.last()) {
      askForPart(taken);
    }
    return part;
  }

  private void askForPart(Snapshots.Sending taken) {
    taken
        .nextPart()
        .thenAcceptAsync(
            part -> {
              snapshotPart = part;
              pump();
            },
            connection::execute)
        .exceptionally(this::giveUp);
  }

  private void endSnapshot() {
    if (snapshot != null) {
      snapshot.done.complete(null);
      snapshot = null;
    }
  }

  private @Nullable Void giveUp(Throwable cause) {
    connection.close();
    return null;
  }

  @Override
  public void close() {
    closed = true;
    feed.remove(this);
    endSnapshot();
  }
}
