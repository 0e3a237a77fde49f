package org.keelrow.node.api.commands;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.api.access.ReservedPlace;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/**
 * One try of a request. It joins the try that is under way, or else goes to the party itself. It
 * counts against its token's share until it has a reply or, if it only joined, until it leaves.
 *
 * <p>The party says at once that a request awaits the other end's approval. A try with a {@code
 * wait_ms} then asks again, less and less often, until that is up.
 */
public final class Try implements Consumer<Reply> {
  private static final int COMMAND_BYTES = 512;
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 1000;

  /** The last reply, which says what is awaited, must come before the call's own time is up. */
  private static final long MARGIN_MS = 100;

  private static final Reply STARTING =
      new Reply.Failed(Refusal.NOT_READY, "the node is starting or stopping");
  private static final Reply TOO_MANY =
      new Reply.Failed(Refusal.OVERLOADED, "this token has too many commands under way");

  private final Commands commands;
  private final Commands.Accepted accepted;
  private final Share share;
  private final Consumer<Reply> callback;
  private final long endNanos;

  /** 0 until the party has said that it awaits an approval. */
  private long pauseMs;

  private boolean isTimed;
  private @Nullable ReservedPlace held;
  private volatile Tries<Commands.Accepted>.@Nullable Entry joined;
  private volatile boolean hasLeft;

  Try(Commands commands, Commands.Accepted accepted, Share share, Consumer<Reply> callback) {
    this.commands = commands;
    this.accepted = accepted;
    this.share = share;
    this.callback = callback;
    this.endNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(accepted.request().getWaitMs() - MARGIN_MS);
  }

  void start() {
    if (accepted.early()) {
      callback.accept(STARTING);
      return;
    }
    held = accepted.place() instanceof ReservedPlace free && share.places.add(free) ? free : null;
    boolean hasRoom = share.commands.hasRoomFor(accepted.urgency(held != null));
    share.commands.add(bytes());
    if (hasRoom) {
      enter();
    } else {
      giveBack();
      commands.asks().onTurnedAway(accepted);
      callback.accept(TOO_MANY);
    }
  }

  /** Its client waits no longer. What has gone to the party goes on. */
  public void leave() {
    hasLeft = true;
    if (joined instanceof Tries<Commands.Accepted>.Entry entry && entry.leave(this)) {
      giveBack();
    }
  }

  private void enter() {
    boolean isFirstAsk = pauseMs == 0;
    Tries<Commands.Accepted>.Entry entry =
        commands
            .tries()
            .enter(
                accepted.account(),
                accepted.request().getRequestId(),
                accepted,
                accepted::asksTheSameAs,
                this);
    if (!entry.isLedBy(accepted)) {
      accepted.waited().follow(entry.first().waited());
      joined = entry;
      if (hasLeft) {
        leave();
      }
      return;
    }
    if (isFirstAsk) {
      isTimed = true;
      commands.waits().begin(accepted);
    }
    commands.give(
        accepted,
        accepted.urgency(held != null),
        reply -> {
          entry.end(reply);
          accept(reply);
        });
  }

  @Override
  public void accept(Reply answer) {
    // The first try goes on, so the client must not hear that nothing was taken.
    Reply reply =
        pauseMs > 0 && answer instanceof Reply.Failed failed && failed.retryAfterMs() > 0
            ? Reply.Pending.APPROVAL
            : answer;
    long leftMs =
        reply.equals(Reply.Pending.APPROVAL) && !hasLeft
            ? TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime())
            : 0;
    if (leftMs > 0) {
      pauseMs = Math.clamp(2 * pauseMs, FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
      CompletableFuture.delayedExecutor(Math.min(pauseMs, leftMs), TimeUnit.MILLISECONDS)
          .execute(this::enter);
      return;
    }
    giveBack();
    if (isTimed) {
      commands.waits().end(accepted, reply);
    }
    callback.accept(reply);
  }

  private void giveBack() {
    share.commands.add(-bytes());
    if (held != null) {
      share.places.remove(held);
    }
  }

  private long bytes() {
    return COMMAND_BYTES + 4L * accepted.request().getSerializedSize();
  }
}
