package org.keelrow.ledger.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.BlockPart;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.EditionInForce;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Alarm;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stream of blocks to one {@link Follower}, which outlives any replica. */
public final class Following implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Following.class);
  private static final long PROBE_ID = 1;
  private static final long STREAM_ID = 2;
  private static final long SEATS_ID = 3;

  private static final List<Integer> ALL_WINDOWS =
      List.of(Request.Follow.ONLY_WINDOWS, Request.Follow.EVERY_ACCOUNT);

  private static final long RETRY_MS = 50;
  private static final long LONGEST_RETRY_MS = 3000;

  /** So many tries come quickly, which is enough to find a replica that is up. */
  private static final int QUICK_TRIES = 4;

  private static final int PROBES_PER_THIRD = 8;

  /** On a very short clock, a busy moment is no reason to begin again. */
  private static final long SHORTEST_BACKLOG_MS = 3000;

  /** A stream may have to wait for others' snapshots before it starts. */
  private static final Duration TURN_FOR_A_SNAPSHOT = Duration.ofSeconds(90);

  private final Transport transport;
  private final Replicas replicas;
  private final Network network;
  private final Follower follower;
  private final Consumer<Seats> onSeats;
  private final @Nullable Path directoryFile;
  private final Thread thread;
  private volatile Inbox current = new Inbox();
  private volatile boolean closed;

  private final boolean all;

  /** Guarded by this. */
  private final Set<Integer> accounts = new HashSet<>();

  /** Completes once a snapshot for exactly the accounts above is delivered. */
  private volatile CompletableFuture<Void> covered = new CompletableFuture<>();

  // Used by the thread only.
  private long height;
  private int failures;
  private boolean skipsBacklog;
  private @Nullable Bookmark bookmark;

  /** It is on the heap only while a snapshot is wanted. */
  private @Nullable DirectoryCopy directory;

  Following(
      Transport transport,
      Replicas replicas,
      Network network,
      @Nullable Collection<Integer> accounts,
      OptionalLong after,
      Follower follower,
      Consumer<Seats> onSeats,
      @Nullable Path directoryFile,
      ThreadFactory threads) {
    this.directoryFile = directoryFile;
    this.thread = threads.newThread(this::run);
    this.onSeats = onSeats;
    this.transport = transport;
    this.replicas = replicas;
    this.network = network;
    this.follower = follower;
    this.bookmark = follower.earlierBookmark();
    this.all = accounts == null;
    if (accounts != null) {
      this.accounts.addAll(accounts);
    }
    if (after.isPresent()) {
      height = after.getAsLong();
      covered.complete(null);
    }
    thread.start();
  }

  /**
   * Follows these accounts too. If any is new, a snapshot comes next, and until then the follower
   * is not told that it is current.
   *
   * @return done once the follower has had a snapshot with these accounts in it
   */
  public synchronized CompletableFuture<Void> add(Collection<Integer> more) {
    if (!followsAll() && accounts.addAll(more)) {
      CompletableFuture<Void> earlier = covered;
      covered = new CompletableFuture<>();
      covered.thenRun(() -> earlier.complete(null));
      current.wake();
    }
    return covered.copy();
  }

  /** Stops following. A call to the follower that is under way is interrupted. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  boolean isClosed() {
    return closed;
  }

  /** A replica would refuse too long a list, and the follower would see nothing. */
  private boolean followsAll() {
    return all || accounts.size() > Request.Follow.MAX_ACCOUNTS;
  }

  private void run() {
    try {
      while (!closed) {
        Caller replica = replicas.choice();
        if (!followAt(replica)) {
          replicas.failed(replica);
          failures++;
          Thread.sleep(pauseMs());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** It grows and is random, so that a whole market does not dial a starting ledger at once. */
  private long pauseMs() {
    long longest =
        Math.clamp(network.params().staleAfterMs() / PROBES_PER_THIRD, RETRY_MS, LONGEST_RETRY_MS);
    long most = Math.min(RETRY_MS << Math.clamp(failures - (long) QUICK_TRIES, 0, 16), longest);
    return ThreadLocalRandom.current().nextLong(most / 2, most + 1);
  }

  /** Returns false if the replica failed, and true if there is another reason to start afresh. */
  private boolean followAt(Caller replica) throws InterruptedException {
    if (!replica.mayAnswer()) {
      return false;
    }
    var inbox = new Inbox();
    current = inbox;
    try (Link link = transport.connectOccasionally(replica.endpoint(), inbox);
        var races = new Races(transport, replicas, network.id(), replica)) {
      new Session(replica, link, inbox).run(races);
      return true;
    } catch (IOException e) {
      LOG.debug("Leaving ledger replica {}: {}", replica.endpoint(), e.getMessage());
      return false;
    }
  }

  private void openDirectory() {
    if (directory == null && directoryFile != null) {
      directory = new DirectoryCopy(directoryFile);
    }
  }

  private void keep(Bookmark next) {
    if (!next.equals(bookmark)) {
      bookmark = next;
      follower.onBookmark(next);
    }
  }

  /** The stream from one replica, over a connection of its own. */
  private final class Session {
    private final Caller replica;
    private final Link link;
    private final Inbox inbox;
    private final Freshness freshness;
    private final CompletableFuture<Void> covering;
    private final Request.Follow request;
    private List<Status> statuses = new ArrayList<>();
    private final MessageDigest shown = Hash.sha256();
    private @Nullable BlockHeader header;
    private boolean accepted;
    private boolean roomToSpare;
    private boolean midBlock;
    private boolean streaming;
    private long lastPartNanos = ViewClock.now();
    private volatile boolean followerFound;
    private final boolean onlyWindows;

    /** When the stream began, or was last known to be current. */
    private long behindSinceNanos;

    Session(Caller replica, Link link, Inbox inbox) {
      this.replica = replica;
      this.link = link;
      this.inbox = inbox;
      long intervalMs = Math.min(network.params().staleAfterMs() / PROBES_PER_THIRD, 1000);
      this.freshness = new Freshness(Duration.ofMillis(intervalMs), ViewClock.now());
      List<Integer> wanted;
      synchronized (Following.this) {
        this.covering = covered;
        onlyWindows = accounts.contains(Request.Follow.ONLY_WINDOWS);
        wanted = !followsAll() ? List.copyOf(accounts) : onlyWindows ? ALL_WINDOWS : null;
      }
      if (!covering.isDone()) {
        openDirectory();
      }
      this.request =
          directory != null
              ? new Request.Follow(wanted, null, bookmark, directory.begin())
              : new Request.Follow(
                  wanted,
                  covering.isDone() && !skipsBacklog ? height : null,
                  bookmark,
                  directoryFile == null ? null : Blob.EMPTY);
      // First, since a replica that has been removed answers this and refuses the rest.
      link.send(Frames.request(SEATS_ID, network.id(), new Request.WatchSeats()));
      link.send(Frames.request(STREAM_ID, network.id(), request));
    }

    void run(Races races) throws IOException, InterruptedException {
      while (!closed && !shouldMakeWay()) {
        if (freshness.takeTurn(ViewClock.now())) {
          link.send(Frames.request(PROBE_ID, network.id(), new Request.Probe()));
        }
        byte[] frame = inbox.next(Math.ceilDiv(freshness.quietNanos(ViewClock.now()), 1_000_000));
        if (frame != null) {
          receive(new In(frame));
        } else if (!isInMidTransfer()) {
          requireService();
        } else if (races.isOvertaken(height, this::whatIsLeft)) {
          return;
        }
        if (accepted && covering.isDone() && covering.equals(covered)) {
          OptionalLong asOf = freshness.delivered(height);
          asOf.ifPresent(follower::onCurrent);
          asOf.ifPresent(races::onCurrent);
          asOf.ifPresent(nanos -> behindSinceNanos += Math.max(0, nanos - behindSinceNanos));
        }
        if (hasBacklogOfWindows()) {
          skipsBacklog = true;
          return;
        }
      }
    }

    /**
     * What is already on its way cannot be overtaken, and a new window may wait behind it. A
     * snapshot on a new connection brings the most urgent first.
     */
    private boolean hasBacklogOfWindows() {
      long halfAWindowMs = (long) network.params().window() * network.params().blockMs() / 2;
      Duration limit = Duration.ofMillis(Math.max(halfAWindowMs, SHORTEST_BACKLOG_MS));
      return onlyWindows && streaming && lastPartNanos - behindSinceNanos > limit.toNanos();
    }

    private Request.Follow whatIsLeft() {
      return covering.isDone() && directory == null && !skipsBacklog
          ? new Request.Follow(request.accounts(), height, bookmark, null)
          : request;
    }

    /** On a slow line a probe's reply waits behind the block, and the view ages meanwhile. */
    private boolean isInMidTransfer() {
      Duration patience = replicas.patience(failures);
      return inbox.isReceiving(patience)
          || (midBlock && ViewClock.now() - lastPartNanos < patience.toNanos());
    }

    private void requireService() throws IOException {
      if (freshness.isOverdue(ViewClock.now(), replicas.patience(failures))) {
        throw new IOException("it does not confirm its height");
      } else if (withholdsBlocks()) {
        throw new IOException("it does not send the blocks that it confirms");
      }
    }

    private boolean withholdsBlocks() {
      long now = ViewClock.now();
      Duration limit = streaming ? replicas.patience(failures) : TURN_FOR_A_SNAPSHOT;
      return now - lastPartNanos > limit.toNanos() && freshness.isOwedBlocks(now, limit);
    }

    /** A block that has begun to arrive is finished first, or a large one might never be. */
    private boolean shouldMakeWay() {
      return covering.isDone()
          && !midBlock
          && (!covering.equals(covered) || followerFound || !replicas.lists(replica));
    }

    private void receive(In in) throws IOException {
      BlockPart part;
      List<Status> arrived = new ArrayList<>();
      List<Optional<Alarm>> alarms = new ArrayList<>();
      try {
        long id = Frames.readId(in);
        if (id == Frames.EDITION) {
          EditionInForce.hear(Frames.readResult(in, In::id));
          return;
        }
        if (id == Frames.ROOM_TO_SPARE) {
          roomToSpare = true;
          replicas.onServed(true);
          return;
        }
        if (id == Frames.MOVE_ON) {
          replicas.spare(
              replica,
              () -> {
                followerFound = true;
                inbox.wake();
              });
          return;
        }
        if (id == SEATS_ID) {
          onSeats.accept(Frames.readResult(in, Seats::read));
          return;
        }
        if (id == PROBE_ID) {
          onProbeAnswered(Frames.readResult(in, ReplicaState::read));
          return;
        }
        if (id == STREAM_ID && !accepted) {
          onVerdict(in);
          return;
        }
        part = Frames.readResult(in, this::readBookmarked);
        for (Hash page : part.pages()) {
          Malformed.unless(directory != null, "a page that was not named");
          decode(requireNonNull(directory).page(page), Status::read, arrived);
        }
        if (onlyWindows) {
          decode(part.statuses(), Alarm::read, alarms);
        } else {
          decode(part.statuses(), Status::read, arrived);
        }
        Malformed.unless(
            part.snapshot() ? part.height() >= height : part.height() == height + 1,
            "a block is out of order");
        Malformed.unless(
            header == null || header.height() == part.height(), "another block's header");
      } catch (Refused | Malformed e) {
        if (!(e instanceof Refused why && why.code() == Refusal.OVERLOADED)
            && failures % 100 == 0) {
          LOG.warn("Cannot follow ledger replica {}: {}", replica.endpoint(), e.getMessage());
        }
        throw new IOException(e.getMessage(), e);
      }
      lastPartNanos = ViewClock.now();
      behindSinceNanos = streaming ? behindSinceNanos : lastPartNanos;
      streaming = true;
      midBlock = !part.last();
      if (directory != null) {
        directory.add(arrived, part.statuses().length);
      }
      if (onlyWindows) {
        follower.onAlarms(part.height(), usable(alarms));
      } else if (part.last() || !follower.takeEarly(part.height(), arrived)) {
        statuses.addAll(arrived);
      }
      if (part.last()) {
        var block = new Block(part.height(), part.snapshot(), part.byLane(), statuses);
        statuses = new ArrayList<>();
        height = block.height();
        skipsBacklog = false;
        Hash all = In.decode(shown.digest(), Hash::read);
        if (header != null) {
          follower.onSighting(new Sighting(header, request.accounts(), all));
        }
        follower.onBlock(block);
        covering.complete(null);
        if (directory != null) {
          directory.save();
          directory = null;
        }
      }
    }

    private List<Alarm> usable(List<Optional<Alarm>> all) {
      List<Alarm> usable = all.stream().flatMap(Optional::stream).toList();
      if (usable.size() < all.size()) {
        LOG.warn(
            "Skipped {} alarms from ledger replica {} that this release cannot use",
            all.size() - usable.size(),
            replica.endpoint());
      }
      return usable;
    }

    private static <T> void decode(byte[] all, Function<In, T> reader, List<T> into) {
      for (In encoded = new In(all); !encoded.isDone(); ) {
        into.add(reader.apply(encoded));
      }
    }

    private BlockPart readBookmarked(In in) {
      BlockPart part = BlockPart.read(in);
      keep(Bookmark.read(in));
      header = in.maybe(BlockHeader::read);
      if (!part.snapshot()) {
        shown.update(part.statuses());
      }
      return part;
    }

    private void onVerdict(In in) throws IOException {
      Bookmark seen = bookmark;
      try {
        var _ = Frames.readResult(in, In::isDone);
        if (seen != null) {
          keep(seen.withDenied(false));
        }
      } catch (Refused why) {
        if (why.code() == Refusal.TOO_OLD) {
          openDirectory();
          throw new IOException(why.getMessage(), why);
        } else if (seen != null && seen.denied()) {
          throw new IOException(why.getMessage(), why);
        } else if (seen != null && why.code() == Refusal.WRONG_STATE) {
          LOG.error("No longer following the ledger, since {}", why.detail());
          keep(seen.withDenied(true));
          throw new IOException(why.getMessage(), why);
        }
        throw why;
      }
      accepted = true;
    }

    private void onProbeAnswered(ReplicaState state) {
      failures =
          accepted && covering.isDone() && state.height() <= height + 1 && !midBlock ? 0 : failures;
      freshness.answered(state.height());
      if (accepted) {
        replicas.onServed(roomToSpare);
      }
    }
  }
}
