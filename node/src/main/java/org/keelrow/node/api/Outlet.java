package org.keelrow.node.api;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Semaphore;
import org.keelrow.api.v1.ErrorCode;

/** The sending side of a streamed answer, for a thread that may block on a slow client. */
final class Outlet<T> {
  private final Caller caller;
  private final ServerCallStreamObserver<T> call;
  private final Semaphore changed = new Semaphore(0);

  /** Must be made before the call's handler returns. */
  Outlet(Caller caller, StreamObserver<T> call) {
    this.caller = caller;
    this.call = (ServerCallStreamObserver<T>) call;
    this.call.setOnReadyHandler(changed::release);
    this.call.setOnCancelHandler(changed::release);
  }

  void send(T message) {
    changed.drainPermits();
    requireOpen();
    while (!call.isReady()) {
      changed.acquireUninterruptibly();
      requireOpen();
    }
    call.onNext(message);
  }

  void requireOpen() {
    caller.requireValid();
    if (call.isCancelled()) {
      throw new ApiError(ErrorCode.UNREACHABLE, "the client has gone");
    }
  }
}
