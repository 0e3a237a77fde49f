package org.keelrow.node.api.access;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.QueryThreads;
import org.keelrow.protocol.command.Urgency;

/**
 * What one token, or all issued tokens together, may take of a node. The operator's token has a
 * share apart, so that no other can keep it from revoking them.
 */
public final class Share {
  /** A blotter of 8 MB must fit, with room beside it. */
  private static final long SMALLEST_BYTES = 12 << 20;

  /** A dozen commands. */
  private static final long OWN_BYTES = 12 << 10;

  /** Building a page takes up to a quarter of this. */
  private static final long HEAP_PER_TURN = 48 << 20;

  /** Requests that are being read, and answers that the client has not taken. */
  public final Bytes calls;

  /** Commands that their parties have not answered, whether or not a client still waits. */
  public final Bytes commands;

  /** Those that its commands hold. */
  public final Set<ReservedPlace> places = ConcurrentHashMap.newKeySet();

  private final Semaphore turns;
  private final @Nullable Share whole;

  private Share(long callBytes, long commandBytes, int turns, @Nullable Share whole) {
    this.calls = new Bytes(callBytes, whole == null ? null : whole.calls);
    this.commands = new Bytes(commandBytes, whole == null ? null : whole.commands);
    this.turns = new Semaphore(turns, true);
    this.whole = whole;
  }

  /** For the operator, or for all other tokens together. */
  public static Share ofHeap(long heapBytes) {
    long bytes = Math.max(4 * SMALLEST_BYTES, heapBytes / 4);
    return new Share(bytes, bytes, turnsFor(heapBytes), null);
  }

  /** One token's part of this share. */
  public Share part(long heapBytes) {
    long bytes = Math.max(SMALLEST_BYTES, heapBytes / 32);
    return new Share(bytes, 2 * bytes, Math.max(2, turnsFor(heapBytes) / 4), this);
  }

  private static int turnsFor(long heapBytes) {
    return Math.clamp(heapBytes / HEAP_PER_TURN, 4, 64);
  }

  /**
   * Blocks until few enough queries are being worked on, and then does this one.
   *
   * @param wait runs in this share's own turn, so it holds up no other token
   */
  public <T> T inTurn(Runnable wait, Supplier<T> work) {
    turns.acquireUninterruptibly();
    try {
      wait.run();
      return whole == null ? QueryThreads.start(work).join() : whole.inTurn(() -> {}, work);
    } finally {
      turns.release();
    }
  }

  /** A count of bytes against a limit. Adding never fails; what would add more checks first. */
  public static final class Bytes {
    private final long most;
    private final @Nullable Bytes whole;
    private final AtomicLong used = new AtomicLong();

    private Bytes(long most, @Nullable Bytes whole) {
      this.most = most;
      this.whole = whole;
    }

    public void add(long bytes) {
      used.addAndGet(bytes);
      if (whole != null) {
        whole.add(bytes);
      }
    }

    public boolean isHalfUsed() {
      return used.get() > most / 2;
    }

    public boolean isNearlyUsed() {
      return used.get() > most / 3 * 2;
    }

    /**
     * For a command. Marks leave a third to the rest, also in the whole. A token with next to
     * nothing under way is not shut out by what others have.
     *
     * @param urgency protective only for one that holds its {@link ReservedPlace}
     */
    public boolean hasRoomFor(Urgency urgency) {
      if (urgency == Urgency.PROTECTIVE || used.get() < OWN_BYTES) {
        return true;
      }
      boolean isShort = isNearlyUsed() || (whole != null && whole.isNearlyUsed());
      return !isUsedUp() && !(urgency.isAMark() && isShort);
    }

    public boolean isUsedUp() {
      return used.get() > most || (whole != null && whole.isUsedUp());
    }

    public void requireRoom() {
      if (isUsedUp()) {
        throw usedUp();
      }
    }
  }

  public static ApiError usedUp() {
    return new ApiError(
        ErrorCode.OVERLOADED,
        "this token has used its share of the node; read the answers under way, and ask again");
  }
}
