package org.keelrow.node.api;

import com.google.protobuf.MessageLite;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Semaphore;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.node.api.common.ApiError;

/** The sending side of a streamed answer, for a thread that may block on a slow client. */
final class Outlet<T extends MessageLite> {
  private final ApiCall call;
  private final ServerCallStreamObserver<T> stream;
  private final Semaphore changed = new Semaphore(0);
  private long unreadBytes;
  private boolean begun;

  /** Must be made before the call's handler returns. */
  Outlet(ApiCall call, StreamObserver<T> stream) {
    this.call = call;
    this.stream = (ServerCallStreamObserver<T>) stream;
    this.stream.setOnReadyHandler(changed::release);
    this.stream.setOnCancelHandler(changed::release);
  }

  ApiCall call() {
    return call;
  }

  /** Waits until the last message has left. */
  void awaitReady() {
    changed.drainPermits();
    requireOpen();
    while (!stream.isReady()) {
      changed.acquireUninterruptibly();
      requireOpen();
    }
    call.hold(-unreadBytes);
    unreadBytes = 0;
  }

  void send(T message) {
    awaitReady();
    long bytes = call.holdFor(message);
    // Armeria keeps a stream's first message for as long as the stream lasts.
    unreadBytes = begun ? bytes : 0;
    begun = true;
    stream.onNext(message);
  }

  void requireOpen() {
    call.requireOpen();
    if (stream.isCancelled()) {
      throw new ApiError(ErrorCode.UNREACHABLE, "the client has gone");
    }
  }
}
