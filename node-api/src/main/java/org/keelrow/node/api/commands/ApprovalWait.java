package org.keelrow.node.api.commands;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.keelrow.protocol.command.Reply;

/**
 * Keeps a request waiting for the other end's approval until its {@code wait_ms} is up. The party
 * says at once that it awaits one, so this repeats the request, less and less often.
 *
 * @param submit repeats the request
 * @param callback gets one reply
 */
record ApprovalWait(Consumer<Consumer<Reply>> submit, long endNanos, Consumer<Reply> callback) {
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 1000;

  /** The last reply, which says what is awaited, must come before the call's own time is up. */
  private static final long MARGIN_MS = 100;

  static void start(Consumer<Consumer<Reply>> submit, long waitMs, Consumer<Reply> callback) {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs - MARGIN_MS);
    new ApprovalWait(submit, endNanos, callback).ask(FIRST_PAUSE_MS, false);
  }

  private void ask(long pauseMs, boolean taken) {
    submit.accept(
        answer -> {
          // The first try goes on, so the client must not hear that nothing was taken.
          Reply reply =
              taken && answer instanceof Reply.Failed failed && failed.retryAfterMs() > 0
                  ? Reply.Pending.APPROVAL
                  : answer;
          long leftMs = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime());
          if (leftMs <= 0 || !reply.equals(Reply.Pending.APPROVAL)) {
            callback.accept(reply);
          } else {
            CompletableFuture.delayedExecutor(Math.min(pauseMs, leftMs), TimeUnit.MILLISECONDS)
                .execute(() -> ask(Math.min(2 * pauseMs, LONGEST_PAUSE_MS), true));
          }
        });
  }
}
