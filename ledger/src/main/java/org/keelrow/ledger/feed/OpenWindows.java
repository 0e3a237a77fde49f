package org.keelrow.ledger.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Request;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.store.Alarm;

/**
 * The open windows, for followers that only defend. Those are sent what opens or changes a window,
 * or ends it early. They know when it is due to end, and are sent nothing of one that is past that.
 * They all read from here as they go, so a slow one costs no memory. See journal/window-feed.md.
 */
final class OpenWindows {
  /** A claim on one channel may be worth as much as those on thousands of leases. */
  private static final Comparator<Key> MOST_URGENT_FIRST =
      Comparator.comparing((Key key) -> !key.subject.isChannel)
          .thenComparingLong(Key::end)
          .thenComparing(key -> key.subject.id);

  private record Subject(boolean isChannel, Hash id) {}

  private record Key(Subject subject, long end) {}

  private record News(Key key, long opened, int[] accounts, Status status, byte[] alarm) {
    News(Key key, long opened, Status status) {
      this(
          key,
          opened,
          status.accounts().stream().mapToInt(Integer::intValue).toArray(),
          status,
          requireNonNull(Alarm.of(status)).encode());
    }

    boolean concerns(IntSet followed) {
      for (int account : accounts) {
        if (followed.contains(account)) {
          return true;
        }
      }
      return followed.contains(Request.Follow.EVERY_ACCOUNT);
    }
  }

  /** What one block did. It is of no use to a follower after {@code lastEnd}. */
  private record Changes(List<Key> gone, List<News> endedEarly, List<News> shown, long lastEnd) {}

  /** As of the last block added. */
  private final Map<Subject, Key> latest = new HashMap<>();

  /** As of the last block released. */
  private final NavigableMap<Key, News> open = new ConcurrentSkipListMap<>(MOST_URGENT_FIRST);

  private final NavigableMap<Long, Changes> blocks = new ConcurrentSkipListMap<>();
  private volatile long released;

  /** Begins with the statuses whose windows are open at a height. */
  OpenWindows(long height, List<Status> statuses) {
    released = height - 1;
    add(height, statuses);
    release(height);
  }

  /** For one thread at a time, as is {@link #release}. */
  void add(long height, List<Status> statuses) {
    List<Key> gone = new ArrayList<>();
    List<News> endedEarly = new ArrayList<>();
    List<News> shown = new ArrayList<>();
    long lastEnd = height;
    for (Status status : statuses) {
      Subject subject = subjectOf(status);
      if (subject == null) {
        continue;
      }
      Status.Window window = status.answerWindow();
      Key before = latest.remove(subject);
      if (before != null && (window == null || window.end() != before.end)) {
        gone.add(before);
      }
      if (window != null) {
        Key key = new Key(subject, window.end());
        latest.put(subject, key);
        shown.add(new News(key, window.opened(), status));
        lastEnd = Math.max(lastEnd, key.end);
      } else if (before != null && before.end > height) {
        endedEarly.add(new News(before, height, status));
        lastEnd = Math.max(lastEnd, before.end);
      }
    }
    shown.sort(Comparator.comparing(News::key, MOST_URGENT_FIRST));
    blocks.put(height, new Changes(gone, endedEarly, shown, lastEnd));
  }

  /** Followers may see the blocks up to this one. */
  void release(long height) {
    if (height <= released) {
      return;
    }
    for (Changes block : blocks.subMap(released, false, height, true).values()) {
      block.gone.forEach(open::remove);
      block.shown.forEach(news -> open.put(news.key, news));
    }
    released = height;
    while (!blocks.isEmpty() && blocks.firstEntry().getValue().lastEnd <= height) {
      blocks.pollFirstEntry();
    }
  }

  /** The windows that had opened by a height, each as it is when its turn comes. */
  Iterator<byte[]> openedBy(long height, IntSet accounts, boolean for080) {
    return pick(
        Iterators.filter(open.values().iterator(), news -> news.opened <= height),
        accounts,
        for080);
  }

  /** What a block that has been released did to windows that are not yet past their end. */
  Iterator<byte[]> changedAt(long height, IntSet accounts, boolean for080) {
    Changes block = blocks.get(height);
    return block == null
        ? Collections.emptyIterator()
        : pick(
            Iterators.concat(block.shown.iterator(), block.endedEarly.iterator()),
            accounts,
            for080);
  }

  private Iterator<byte[]> pick(Iterator<News> all, IntSet accounts, boolean for080) {
    return Iterators.transform(
        Iterators.filter(all, news -> news.key.end > released && news.concerns(accounts)),
        news -> for080 ? plain(news.status).encode() : news.alarm);
  }

  /** A keeper of 0.8.0 reads statuses, so it gets what an alarm has in their earliest layouts. */
  private static Status plain(Status status) {
    Status.Window window = status.answerWindow();
    Amounts none = Amounts.NONE;
    return switch (status) {
      case Status.Channel of ->
          new Status.Channel(
              of.id(),
              of.first(),
              of.second(),
              0,
              none,
              none,
              0,
              0,
              window,
              false,
              of.shown(),
              none);
      case Status.Lease of ->
          new Status.Lease(of.address(), of.accounts(), of.shown(), window, null, null, null, 0);
      case Status.Contract of ->
          new Status.Contract(of.address(), of.first(), of.second(), of.shown(), window);
      default -> throw new IllegalArgumentException("it has no window");
    };
  }

  private static @Nullable Subject subjectOf(Status status) {
    return switch (status) {
      case Status.Channel channel -> new Subject(true, new Hash(0, 0, 0, channel.id()));
      case Status.Lease lease -> new Subject(false, lease.address());
      case Status.Contract contract -> new Subject(false, contract.address());
      default -> null;
    };
  }
}
