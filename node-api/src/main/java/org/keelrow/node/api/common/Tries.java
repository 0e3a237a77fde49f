package org.keelrow.node.api.common;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.Views;

/**
 * The one try of each request id that its party has not answered. Repeats join it, whatever their
 * token or transport, and hear what it hears. It has no record while it waits for admission, and
 * may act long after its client has stopped waiting.
 *
 * @param <T> what a try asks for
 */
public final class Tries<T> {
  private record Id(int account, String requestId) {}

  private final Map<Id, Entry> entries = new ConcurrentHashMap<>();

  /** Tries that ask for something else than their id's entry. The party decides whose it is. */
  private final Multiset<Id> rivals = ConcurrentHashMultiset.create();

  /** A try that is on its way, and the repeats that wait for its reply. */
  public final class Entry {
    private final Id id;
    private final T first;
    private @Nullable List<Consumer<Reply>> joined;
    private boolean ended;

    private Entry(Id id, T first) {
      this.id = id;
      this.first = first;
    }

    public T first() {
      return first;
    }

    /** Whether this very try made the entry. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isLedBy(T asked) {
      return first == asked;
    }

    private synchronized boolean join(Consumer<Reply> repeat) {
      if (!ended) {
        joined = joined == null ? new ArrayList<>(1) : joined;
        joined.add(repeat);
      }
      return !ended;
    }

    /** Says whether the repeat had joined, and will now hear nothing. */
    public synchronized boolean leave(Consumer<Reply> repeat) {
      return joined != null && joined.remove(repeat);
    }

    /** The party has replied, so whatever it made of the try is saved. */
    public void end(Reply reply) {
      if (!entries.remove(id, this)) {
        rivals.remove(id);
      }
      List<Consumer<Reply>> repeats;
      synchronized (this) {
        ended = true;
        repeats = joined;
        joined = null;
      }
      if (repeats != null) {
        repeats.forEach(repeat -> repeat.accept(reply));
      }
    }
  }

  /**
   * Joins the id's entry if that asks for the same, and otherwise makes one. Whoever makes one
   * gives the try to its party, and ends the entry.
   *
   * @param repeat gets the reply, on any thread, only if it has joined
   */
  public Entry enter(
      int account, String requestId, T asked, Predicate<T> isSame, Consumer<Reply> repeat) {
    Entry own = new Entry(new Id(account, requestId), asked);
    while (entries.putIfAbsent(own.id, own) instanceof Entry earlier) {
      if (!isSame.test(earlier.first)) {
        rivals.add(own.id);
        break;
      } else if (earlier.join(repeat)) {
        return earlier;
      }
    }
    return own;
  }

  /** What the id's try that is under way asks for, if there is one. */
  public @Nullable T firstOf(int account, String requestId) {
    return entries.get(new Id(account, requestId)) instanceof Entry entry ? entry.first : null;
  }

  /** Ask this before the records, or a try that ends between the two is missed. */
  public boolean isUnderWay(int account, String requestId) {
    Id id = new Id(account, requestId);
    return entries.containsKey(id) || rivals.contains(id);
  }

  /** Whether a try is under way or has a record. */
  public boolean knows(int account, String requestId, Views views) {
    return isUnderWay(account, requestId) || MarkAges.hasRecord(requestId, views);
  }
}
