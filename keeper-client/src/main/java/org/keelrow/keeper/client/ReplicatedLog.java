package org.keelrow.keeper.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.quorum.Writer.Phase;
import org.keelrow.keeper.seal.Junction;
import org.keelrow.keeper.seal.Notary;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Writer} on real connections, and makes an entry of each {@link GroupCommit}. */
final class ReplicatedLog implements KeeperLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final long TICK_MILLIS = 100;
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int FULL_BYTES = 32 << 20;

  /** About how long the slowest keeper's entries are gathered, while the others save. */
  private static final Duration HOLD = Duration.ofMillis(50);

  /** How long two keepers get to save an entry before the third is sent it too. */
  private static final long HEDGE_MILLIS = 8;

  /** A keeper repeats its notice every second or two. */
  private static final long NOTICE_NANOS = 4_000_000_000L;

  /** Epochs count milliseconds from here, in 2023, and have room until 2093. */
  private static final long ERA_MILLIS = 1_700_000_000_000L;

  /** A start that has lasted this long gives way to a copy that began meanwhile and still runs. */
  private static final long LATE_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long keepers that answer, but slowly, may hold up a query. */
  private static final Duration ROLL_CALL = Duration.ofSeconds(5);

  private record Unsaved(
      long lastTicket, Watermark after, List<Sealer.Batch> batches, int bytes, long sentNanos) {}

  private final Transport transport;
  private final Supplier<List<Endpoint>> wanted;
  private final Cache cache;
  private final long beganNanos = System.nanoTime();
  private final Listener listener;
  private final GroupCommit commits;
  private final Notary notary;
  private final Sealer sealer;
  private final LastSave lastSave;

  // All that follows is guarded by this.
  private final Writer writer;
  private final Thrift thrift;
  private final List<KeeperLink> keepers = new ArrayList<>();

  private final Queue<Unsaved> unsaved = new ArrayDeque<>();

  private @Nullable Future<?> ticker;
  private boolean closed;

  /** The writes of this epoch's first entry. */
  private List<Write> opening = List.of();

  /** For the readers that came after the roll call under way began. */
  private @Nullable CompletableFuture<Boolean> nextRollCall;

  private @Nullable CompletableFuture<Boolean> rollCall;

  // Once the log is open, used by one commit at a time.
  private StateDigest digest = new StateDigest();
  private long origin;
  private final AtomicLong unsavedBytes = new AtomicLong();
  private volatile boolean fenced;

  ReplicatedLog(
      Transport transport,
      Supplier<List<Endpoint>> wanted,
      Cache cache,
      Restore restore,
      Store saved,
      Listener listener) {
    this.wanted = wanted;
    this.cache = cache;
    this.transport = transport;
    this.listener = listener;
    this.commits = new GroupCommit(transport.scheduler(), listener::gather, this::commit);
    this.thrift = new Thrift(HOLD, System.nanoTime());
    this.notary = new Notary(transport.identity());
    this.sealer = new Sealer(transport.identity(), saved);
    this.lastSave = new LastSave(cache, transport.identity().fingerprint(), this::confirm);
    this.writer =
        new Writer(
            this::send,
            this::promiseAbove,
            new Proofs(transport.identity().fingerprint()),
            WINDOW_BYTES,
            restore.reached());
  }

  void start(Restore restore) throws InterruptedException {
    connect(KeeperLog.checked(wanted.get()));
    new Start(this, writer, transport, this::endpoints, cache, restore).run(this::adopt);
    synchronized (this) {
      restore.reach(new Watermark(self(), writer.saved(), origin, digest.copy(), true), opening);
    }
    cache.sync(); // It may have read saves from the only honest keeper that holds them.
    lastSave.start();
  }

  @Override
  public Sealer.Batch seal(List<Write> batch) {
    long size = Writes.size(batch);
    if (size > MAX_BATCH_BYTES
        || size + (long) RecordCipher.OVERHEAD * batch.size() > MAX_SEALED_BYTES) {
      throw new IllegalArgumentException(
          "a batch of " + size + " bytes in " + batch.size() + " writes is over the limit");
    }
    return sealer.seal(batch);
  }

  @Override
  public boolean isFull() {
    return fenced || unsavedBytes.get() + commits.waitingBytes() > FULL_BYTES;
  }

  @Override
  public synchronized boolean isOverQuota() {
    long now = System.nanoTime();
    return keepers.stream().filter(keeper -> keeper.overQuotaUntil - now > 0).count() > 1;
  }

  @Override
  public synchronized long room() {
    return keepers.stream().mapToLong(keeper -> keeper.room).sorted().toArray()[1];
  }

  @Override
  public synchronized int keepersInStep() {
    return (int) IntStream.range(0, Writer.KEEPERS).filter(writer::isInStep).count();
  }

  @Override
  public synchronized List<Endpoint> keepersOutOfStep() {
    return keepers.stream()
        .filter(keeper -> !writer.isInStep(keeper.index))
        .map(keeper -> keeper.link.endpoint())
        .toList();
  }

  @Override
  public boolean isLatestCopy() throws InterruptedException {
    CompletableFuture<Boolean> answer;
    synchronized (this) {
      if (closed || !writer.hearsAQuorum()) {
        return false;
      }
      if (nextRollCall == null) {
        nextRollCall = new CompletableFuture<>();
      }
      answer = nextRollCall;
      goOnWithRollCalls();
    }
    try {
      return answer.get(ROLL_CALL.toMillis(), MILLISECONDS);
    } catch (ExecutionException | TimeoutException unanswered) {
      return false;
    }
  }

  @Override
  public void close() {
    lastSave.finish();
    stop();
  }

  private synchronized void stop() {
    closed = true;
    lastSave.stop();
    keepers.forEach(keeper -> keeper.link.close());
    if (ticker != null) {
      ticker.cancel(false);
    }
  }

  /** One at a time, however many read. */
  private void goOnWithRollCalls() {
    if (rollCall != null && writer.isRollCallAnswered()) {
      rollCall.complete(true);
      rollCall = null;
    }
    if (rollCall == null && nextRollCall != null) {
      rollCall = nextRollCall;
      nextRollCall = null;
      writer.callRoll();
    }
  }

  /** Of several new keepers it takes one at a time, and drops none that saves may still need. */
  private void followWanted() {
    List<Endpoint> target = wanted.get();
    List<Endpoint> added = new ArrayList<>(target);
    added.removeAll(endpoints());
    for (KeeperLink old : List.copyOf(keepers)) {
      // One that has only moved keeps its place, or it would count twice meanwhile.
      Optional<Endpoint> next =
          added.stream()
              .filter(each -> each.fingerprint().equals(old.link.endpoint().fingerprint()))
              .findFirst()
              .or(() -> successor(old, target, added));
      if (next.isPresent()) {
        LOG.info("Keeper {} replaces {}", next.get(), old.link.endpoint());
        old.link.close();
        writer.onDisconnected(old.index);
        keepers.set(old.index, new KeeperLink(old.index, next.get()));
        return;
      }
    }
  }

  private Optional<Endpoint> successor(
      KeeperLink old, List<Endpoint> target, List<Endpoint> added) {
    boolean mayGo =
        added.size() == 1 || !writer.isInStep(old.index) || keepersInStep() == Writer.KEEPERS;
    return mayGo && !isAmong(old.link.endpoint(), target)
        ? added.stream().filter(each -> !isAmong(each, endpoints())).findFirst()
        : Optional.empty();
  }

  private static boolean isAmong(Endpoint keeper, List<Endpoint> others) {
    return others.stream().anyMatch(other -> other.fingerprint().equals(keeper.fingerprint()));
  }

  private synchronized List<Endpoint> endpoints() {
    return keepers.stream().map(keeper -> keeper.link.endpoint()).toList();
  }

  /** The disk hears of an epoch before any keeper does, so no later start on it can be below. */
  private Promise promiseAbove(long floor) {
    long epoch = epochAbove(Math.max(floor, cache.lastEpoch()));
    cache.noteEpoch(epoch);
    return notary.promise(epoch);
  }

  /**
   * The clock only makes it likely that a new epoch is above one that a copy on another disk
   * promised at a single keeper before it died. The random bits keep two copies from choosing the
   * same one.
   */
  private static long epochAbove(long floor) {
    int randomBits = 20;
    long byClock =
        (Position.FIRST_SEALED_EPOCH >> randomBits) + System.currentTimeMillis() - ERA_MILLIS;
    long base = Math.max((Math.max(floor, Position.FIRST_SEALED_EPOCH) >> randomBits) + 1, byClock);
    return base << randomBits | RANDOM.nextInt(1 << randomBits);
  }

  private synchronized void connect(List<Endpoint> endpoints) {
    for (Endpoint endpoint : endpoints) {
      keepers.add(new KeeperLink(keepers.size(), endpoint));
    }
    ticker =
        transport
            .scheduler()
            .scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
  }

  private void adopt(Restore restore) {
    digest = restore.digest();
    origin = restore.originOr(writer.epoch());
    opening =
        writer.head().equals(Position.START)
            ? List.of()
            : List.of(new Junction(writer.head(), writer.epoch()).write());
    Sealer.Batch sealed = new Sealer(transport.identity(), cache).seal(opening);
    digest.add(sealed.change());
    writer.adopt(notary.entry(writer, origin, sealed.run(), digest));
  }

  private Fingerprint self() {
    return transport.identity().fingerprint();
  }

  @Override
  public long append(Sealer.Batch batch) {
    return commits.add(batch);
  }

  @Override
  public void expectWrites() {
    commits.expect();
  }

  /** Only this moves the head of a log that is open, so it can hash and sign without the lock. */
  private void commit(GroupCommit.Group group) {
    Position head;
    long epoch;
    long saved;
    synchronized (this) {
      if (closed) {
        return;
      }
      head = writer.head();
      epoch = writer.epoch();
      saved = writer.saved().seq();
    }
    ByteBuffer writes = ByteBuffer.allocate(group.bytes());
    for (Sealer.Batch batch : group.batches()) {
      writes.put(batch.run());
      digest.add(batch.change());
    }
    write(notary.entry(head, epoch, saved, origin, writes.array(), digest), group, digest.copy());
  }

  private synchronized void write(byte[] entry, GroupCommit.Group group, StateDigest after) {
    if (closed) {
      return;
    }
    long now = System.nanoTime();
    int spared = thrift.toSpare(writer.next(), !unsaved.isEmpty(), now);
    long seq = writer.append(entry, spared);
    unsaved.add(
        new Unsaved(
            group.lastTicket(),
            new Watermark(self(), writer.head(), origin, after, true),
            group.batches(),
            entry.length,
            now));
    unsavedBytes.addAndGet(entry.length);
    if (spared != Writer.NOBODY) {
      var _ = transport.scheduler().schedule(() -> hedge(seq), HEDGE_MILLIS, MILLISECONDS);
    }
  }

  private synchronized void hedge(long seq) {
    if (writer.saved().seq() < seq) {
      writer.spareNobody();
    }
  }

  private synchronized void tick() {
    if (!closed) {
      followWanted();
    }
    writer.tick();
  }

  private void send(int index, Message message) {
    Connection connection = keepers.get(index).connection;
    // A dropped frame would leave a gap, so the stream starts afresh on a new connection.
    if (connection != null && !connection.send(new Packet(self(), message).encode())) {
      connection.close();
    }
  }

  private void onState(int index, Message.State state) {
    Phase before = writer.phase();
    if (before != Phase.WRITING && System.nanoTime() - beganNanos > LATE_NANOS) {
      writer.onLate();
    }
    writer.onState(index, state);
    thrift.onMatched(index, state.matched(), System.nanoTime());
    if (before != Phase.WRITING) {
      notifyAll();
    }
    if (writer.phase() == Phase.FENCED) {
      stop();
      fenced = true;
      listener.onFenced();
      return;
    }
    confirm(writer.heldByAll());
    if (!unsaved.isEmpty() && !unsaved.element().after().position().isAfter(writer.saved())) {
      lastSave.note(writer.saved());
    }
    goOnWithRollCalls();
  }

  /** Tells the listener of saves that no one keeper can hide any more. */
  private synchronized void confirm(Position upTo) {
    List<Unsaved> done = new ArrayList<>();
    while (!closed && !unsaved.isEmpty() && !unsaved.element().after().position().isAfter(upTo)) {
      done.add(unsaved.remove());
    }
    if (!done.isEmpty()) {
      done.forEach(entry -> unsavedBytes.addAndGet(-entry.bytes()));
      commits.onSaved(System.nanoTime() - done.getLast().sentNanos());
      listener.onSaved(done.getLast().lastTicket(), done.getLast().after().encode());
      done.forEach(entry -> entry.batches().forEach(sealer::onStored));
    }
  }

  private final class KeeperLink implements FrameHandler {
    final int index;
    final Link link;
    @Nullable Connection connection;
    volatile long overQuotaUntil = System.nanoTime();
    volatile long room = Long.MAX_VALUE;

    KeeperLink(int index, Endpoint endpoint) {
      this.index = index;
      this.link = transport.connect(endpoint, this);
    }

    @Override
    public void onOpen(Connection opened) {
      synchronized (ReplicatedLog.this) {
        if (isInUse()) {
          connection = opened;
          writer.onConnected(index);
        }
      }
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      Message message = Packet.decode(frame).message();
      if (message instanceof Message.Room(long bytes)) {
        room = bytes;
      } else if (message instanceof Message.OverQuota notice) {
        overQuotaUntil = System.nanoTime() + NOTICE_NANOS;
        WARNINGS.warn(
            "Keeper {} holds too much of this node: {}", link.endpoint(), notice.reason());
      }
      synchronized (ReplicatedLog.this) {
        if (isInUse() && from.equals(connection) && message instanceof Message.State state) {
          onState(index, state);
        }
      }
    }

    @Override
    public void onClose(Connection lost) {
      synchronized (ReplicatedLog.this) {
        if (isInUse() && lost.equals(connection)) {
          LOG.warn("Lost the connection to keeper {}", link.endpoint());
          connection = null;
          writer.onDisconnected(index);
        }
      }
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return Packet.MAX_BRIEF_BYTES;
    }

    private boolean isInUse() {
      return !closed && keepers.contains(this);
    }
  }
}
