package org.keelrow.node.api;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.keelrow.api.v1.ErrorCode;

/** Runs calls that block, each on a virtual thread, and refuses those past a limit. */
final class Workers {
  private final Semaphore room;

  Workers(int limit) {
    room = new Semaphore(limit);
  }

  void run(Runnable work, Consumer<ApiError> onFailure) {
    if (!room.tryAcquire()) {
      onFailure.accept(new ApiError(ErrorCode.OVERLOADED, "too many calls are under way"));
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (RuntimeException failure) {
            onFailure.accept(ApiError.of(failure));
          } finally {
            room.release();
          }
        });
  }
}
