package org.keelrow.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.common.ApiError;

/** A call with a valid token, and what it holds of that token's share until it has ended. */
final class ApiCall {
  private static final AttributeKey<ApiCall> KEY = AttributeKey.valueOf(ApiCall.class, "call");
  private static final int CALL_BYTES = 8 << 10;
  private static final int THREAD_BYTES = 8 << 10;

  /** HTTP/2 lets a client send this much that the node has not asked for yet. */
  private static final int STREAM_BYTES = 1 << 20;

  /** Armeria keeps an answer's objects until the call ends, and they outweigh its bytes. */
  private static final int OBJECT_GROWTH = 5;

  /** How long a query waits for the client to take its earlier answers. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(10);

  private final Caller caller;
  private final Share share;
  private final ServiceRequestContext context;
  private final Runnable mayAnswer;
  private long held;
  private volatile boolean ended;

  /** Refuses the call if the share is used up. */
  ApiCall(Caller caller, Share share, ServiceRequestContext context, Runnable mayAnswer) {
    share.calls.requireRoom();
    this.caller = caller;
    this.share = share;
    this.context = context;
    this.mayAnswer = mayAnswer;
    hold(CALL_BYTES);
    context.setAttr(KEY, this);
    // The log is complete once the last byte of the answer has left, or the call has broken.
    var _ = context.log().whenComplete().thenRun(this::end);
  }

  /** The call that this thread is starting. */
  static ApiCall current() {
    return Objects.requireNonNull(ServiceRequestContext.current().attr(KEY));
  }

  Caller caller() {
    return caller;
  }

  Share share() {
    return share;
  }

  /** Adds to what the call holds. A negative number gives some back. */
  synchronized void hold(long bytes) {
    if (!ended) {
      held += bytes;
      share.calls.add(bytes);
    }
  }

  /** For a long call with buffers of its own. Such calls leave half of the share to the rest. */
  void holdForAStream() {
    synchronized (share) {
      if (share.calls.isHalfUsed()) {
        throw Share.usedUp();
      }
      hold(STREAM_BYTES);
    }
  }

  /** Holds room for an answer, and says how much. */
  long holdFor(MessageLite answer) {
    MediaType type = context.request().contentType();
    boolean json = type != null && type.subtype().endsWith("json");
    long bytes = (long) answer.getSerializedSize() * OBJECT_GROWTH;
    bytes += json ? StrictJson.prepare((Message) answer) : 0;
    hold(bytes);
    return bytes;
  }

  /**
   * If this copy of the node may answer, runs work that blocks. Its virtual thread is paid for even
   * if the call ends first.
   */
  void start(Runnable work, Consumer<ApiError> onFailure) {
    share.calls.add(THREAD_BYTES);
    Thread.startVirtualThread(
        () -> {
          try {
            mayAnswer.run();
            work.run();
          } catch (RuntimeException failure) {
            report(ApiError.of(failure), onFailure);
          } finally {
            share.calls.add(-THREAD_BYTES);
          }
        });
  }

  private void report(ApiError error, Consumer<ApiError> onFailure) {
    try {
      onFailure.accept(error);
    } catch (RejectedExecutionException serverHasClosed) {
      // The call has outlasted this copy's turn, and its connection is gone.
      end();
    }
  }

  /** Does work that reads the store or builds a large answer, once it is this call's turn. */
  <T> T inTurn(Supplier<T> work) {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    return share.inTurn(
        () -> {
          while (share.calls.isNearlyUsed() && !ended && System.nanoTime() - endNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(POLL);
          }
        },
        () -> {
          requireOpen();
          share.calls.requireRoom();
          return work.get();
        });
  }

  /** The answer is counted before the turn passes on, so the next turn sees what is left. */
  <T extends MessageLite> T answerInTurn(Supplier<T> work) {
    return inTurn(
        () -> {
          T answer = work.get();
          holdFor(answer);
          return answer;
        });
  }

  void requireOpen() {
    caller.requireValid();
    if (ended || context.isCancelled()) {
      throw new ApiError(ErrorCode.UNREACHABLE, "the client has gone");
    }
  }

  private synchronized void end() {
    hold(-held);
    ended = true;
  }
}
