package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.net.Problem;
import org.keelrow.net.Scrape;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.store.Alarm;
import org.keelrow.protocol.store.Write;
import org.keelrow.protocol.watch.Watchtower;
import org.keelrow.protocol.watch.Watchtower.Found;
import org.keelrow.protocol.watch.Watchtower.Holdings;

/**
 * Runs the {@link Watchtower} on a keeper's records. It never waits for the thread that saves them,
 * and its work grows with the disputes and not with the writes.
 */
final class Watch implements Follower, Vault.Observer, AutoCloseable {
  /** Each change of accounts costs the ledger a snapshot, so they are gathered. */
  private static final long FOLLOW_NANOS = Duration.ofMillis(250).toNanos();

  /** More than the cores, since a read may wait for the disk. */
  private static final int READERS = 24;

  /** Beyond a log's fair share of this, all its disputed records are read again instead. */
  private static final int MAX_WAITING_BYTES = 16 << 20;

  /** The most windows whose further answers a first one can find ahead of it. */
  private static final int FURTHER_AT_ONCE = 2048;

  private record Save(Holdings log, Write write) {}

  private final Vault vault;
  private final SyncLoop loop;
  private final Function<Answer, CompletableFuture<?>> submit;
  private final Watchtower tower;

  /** Guards the tower. It is fair, so that a new block gets in between two reviews. */
  private final ReentrantLock lock = new ReentrantLock(true);

  /** Writes that beat a dispute. The rest, nearly all, are dropped where they are saved. */
  private final BlockingQueue<Save> saves = new LinkedBlockingQueue<>();

  private final Semaphore roomForSaves = new Semaphore(MAX_WAITING_BYTES);
  private final Map<Holdings, Integer> waitingBytes = new ConcurrentHashMap<>();
  private final Set<Holdings> missedSaves = ConcurrentHashMap.newKeySet();
  private final AtomicLong answers = new AtomicLong();
  private final Semaphore news = new Semaphore(0);
  private final ForkJoinPool readers = new ForkJoinPool(READERS);
  private final Set<Integer> followed = new HashSet<>();
  private volatile long height = -1;
  private volatile boolean closed;

  /** A block's reviews are spread over this long, or they would take every core at once. */
  private final long spreadNanos;

  private final long staleAfterNanos;
  private volatile long freshUntilNanos = ViewClock.now();
  private volatile long blockAtNanos = System.nanoTime();

  // Used by the watch's thread only.
  private long nextReviewNanos = System.nanoTime();
  private boolean reviewsLeft;
  private CompletableFuture<?> furtherSent = CompletableFuture.completedFuture(null);

  Watch(KeeperServer server, Params params, Function<Answer, CompletableFuture<?>> submit) {
    this.vault = server.vault();
    this.loop = server.loop();
    this.submit = submit;
    this.staleAfterNanos = Duration.ofMillis(params.staleAfterMs()).toNanos();
    this.tower = new Watchtower(params);
    this.spreadNanos = Duration.ofMillis(params.spreadMs()).toNanos();
  }

  /** Starts to check saves, and to pass on the accounts whose disputes {@link #onBlock} needs. */
  void start(Consumer<List<Integer>> follow) {
    loop.execute(
        () -> {
          vault.observe(this);
          vault.logs().forEach(this::onCopy); // It has missed what was saved until now.
        });
    Thread.ofPlatform().name("watch").start(() -> run(follow));
  }

  @Override
  public void onAlarms(long height, List<Alarm> alarms) {
    locked(() -> tower.onAlarms(height, alarms));
  }

  @Override
  public void onBlock(Block block) {
    blockAtNanos = System.nanoTime();
    locked(() -> tower.onBlock(block));
    height = block.height();
    news.release();
  }

  /** A dispute is open before its records are read, so a save is seen there or here. */
  @Override
  public void onEntry(Holdings log, Entry entry) {
    if (tower.openDisputes() == 0) {
      return;
    }
    boolean any = false;
    for (Writes each = new Writes(entry.writes()); !missedSaves.contains(log) && each.next(); ) {
      Write write = tower.isDisputed(each.key()) ? new Write(each.key(), each.value()) : null;
      if (write != null && tower.mayAnswer(write)) {
        any = true;
        if (waitingBytes.getOrDefault(log, 0) < roomForSaves.availablePermits()
            && roomForSaves.tryAcquire(size(write))) {
          waitingBytes.merge(log, size(write), Integer::sum);
          saves.add(new Save(log, write));
        } else {
          missedSaves.add(log);
        }
      }
    }
    if (any) {
      news.release();
    }
  }

  @Override
  public void onCopy(Holdings log) {
    missedSaves.add(log);
    news.release();
  }

  @Override
  public void onCurrent(long asOfNanos) {
    freshUntilNanos = asOfNanos + staleAfterNanos;
  }

  long height() {
    return height;
  }

  /** Null while it would learn of a dispute in good time. */
  @Nullable Problem problem() {
    return ViewClock.now() - freshUntilNanos < 0
        ? null
        : Problem.waitingFor("ledger", "news from the ledger");
  }

  void report(Scrape scrape) {
    scrape.gauge("ledger.height", "The latest block seen", height);
    scrape.gauge(
        "keeper.disputes", "Open windows of the accounts that it holds", tower.openDisputes());
    scrape.counter("keeper.answers", "Answers sent to the ledger, with repeats", answers.get());
  }

  /** Once it returns, the keeper's records are no longer read. */
  @Override
  public void close() {
    locked(() -> closed = true);
    news.release();
    readers.close();
  }

  private void run(Consumer<List<Integer>> follow) {
    long nextFollow = System.nanoTime();
    try {
      while (!closed) {
        long rest = reviewsLeft ? nextReviewNanos - System.nanoTime() : FOLLOW_NANOS;
        var _ = news.tryAcquire(rest, NANOSECONDS);
        news.drainPermits();
        locked(this::work);
        if (System.nanoTime() - nextFollow >= 0 && vault.accounts().size() > followed.size()) {
          nextFollow = System.nanoTime() + FOLLOW_NANOS;
          follow.accept(vault.accounts().stream().filter(followed::add).toList());
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts this thread", e);
    }
  }

  /** Reviews only some disputes, so that saves and new blocks get their turns. */
  private void work() {
    for (Holdings log : List.copyOf(missedSaves)) {
      missedSaves.remove(log);
      tower.onRecordsReplaced(log);
    }
    long now = System.nanoTime();
    if (tower.isReviewDue() && now - nextReviewNanos >= 0) {
      int reviews = tower.reviewsThatCanWait();
      nextReviewNanos = now + (reviews > 1 ? (blockAtNanos + spreadNanos - now) / reviews : 0);
      var _ = send(tower.review(new ParallelReads()));
    }
    for (int left = saves.size(); left > 0; left--) {
      Save save = saves.remove();
      roomForSaves.release(size(save.write));
      waitingBytes.merge(save.log, -size(save.write), Integer::sum);
      var _ = send(tower.onSave(save.log, save.write));
    }
    if (tower.isFurtherReviewDue() && furtherSent.isDone()) {
      furtherSent = send(tower.reviewFurther(new ParallelReads(), FURTHER_AT_ONCE));
    }
    reviewsLeft = tower.isReviewDue() || (tower.isFurtherReviewDue() && furtherSent.isDone());
  }

  private static int size(Write write) {
    return (int) Writes.size(List.of(write));
  }

  /** Completes when the ledger has replied to them all, or could not be reached. */
  private CompletableFuture<?> send(List<Found> found) {
    answers.addAndGet(found.size());
    var replied =
        CompletableFuture.allOf(
            found.stream().map(this::send).toArray(CompletableFuture<?>[]::new));
    if (!found.isEmpty()) {
      var _ = replied.thenRun(news::release); // Their logs have room again.
    }
    return replied;
  }

  private CompletableFuture<?> send(Found found) {
    return submit.apply(found.answer()).whenComplete((_, _) -> tower.onReply(found));
  }

  private void locked(Runnable task) {
    lock.lock();
    try {
      if (!closed) {
        task.run();
      }
    } finally {
      lock.unlock();
    }
  }

  private final class ParallelReads implements Holdings {
    @Override
    public List<byte[]> values(byte[] key) {
      return vault.values(key);
    }

    @Override
    public Collection<? extends Holdings> logsOf(int account) {
      return vault.logsOf(account);
    }

    @Override
    public <T> List<T> readAll(List<Supplier<T>> reads) {
      return readers.submit(() -> reads.parallelStream().map(Supplier::get).toList()).join();
    }
  }
}
