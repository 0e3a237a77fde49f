package org.keelrow.node.api.common;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.keelrow.protocol.crypto.Hash;

/**
 * One page of a list. It ends when it is full or has taken its time, so that a filter which matches
 * little cannot make a page slow.
 */
public final class Page {
  private static final int DEFAULT_SIZE = 100;
  private static final int MAX_SIZE = 10_000;

  /** A larger page comes as several, so that building one takes little of the heap. */
  private static final int MOST_AT_ONCE = 1000;

  private static final int MOST_BYTES = 512 << 10;
  private static final Duration TIME = Duration.ofMillis(400);

  private final long endNanos = System.nanoTime() + TIME.toNanos();
  private final long mostRead;
  private int room;
  private long read;
  private long bytes;
  private String nextToken = "";

  public Page(int size) {
    this(size, Long.MAX_VALUE);
  }

  Page(int size, long mostRead) {
    this.room = size(size);
    this.mostRead = mostRead;
  }

  public static int size(int asked) {
    Inputs.range("page_size", asked, 0, MAX_SIZE);
    return asked == 0 ? DEFAULT_SIZE : Math.min(asked, MOST_AT_ONCE);
  }

  /** Adds what was found to an answer until that is large, and returns the token for the rest. */
  public static <T, E extends MessageLite> String fill(
      Search.Found<T> found, Function<T, Hash> address, Function<T, E> show, Consumer<E> add) {
    long bytes = 0;
    for (T item : found.items()) {
      if (bytes > MOST_BYTES) {
        return address.apply(item).toString();
      }
      E entry = show.apply(item);
      add.accept(entry);
      bytes += entry.getSerializedSize();
    }
    return found.nextToken();
  }

  public static Hash hashAt(String token) {
    return token.isEmpty() ? Hash.ZERO : Inputs.hash("page_token", token);
  }

  public static int numberAt(String token) {
    return token.isEmpty() ? 0 : Inputs.number("page_token", token);
  }

  /**
   * A visitor for a scan.
   *
   * @param place an item's token, from which the scan can be resumed
   */
  public <T> Predicate<T> visitor(Function<T, Object> place, Predicate<T> filter, Consumer<T> add) {
    return item -> {
      if (room == 0
          || bytes > MOST_BYTES
          || read == mostRead
          || (read > 0 && System.nanoTime() - endNanos > 0)) {
        nextToken = place.apply(item).toString();
        return false;
      }
      read++;
      if (filter.test(item)) {
        add.accept(item);
        room--;
      }
      return true;
    };
  }

  /** For entries that may be large, so that the page ends in time. */
  public void count(MessageLite entry) {
    bytes += entry.getSerializedSize();
  }

  public String nextToken() {
    return nextToken;
  }
}
