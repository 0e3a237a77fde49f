package org.keelrow.rig;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection. It delays all it reads, passes it at the rate of its line,
 * and holds it while a gate is shut.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes its channel.
final class Relay extends ChannelInboundHandlerAdapter {
  static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

  /** About what a socket's buffers hold on a long path. Past it, the sender has to wait. */
  private static final int MOST_BYTES_HELD = 8 << 20;

  /** No bytes stand for the end of the stream. */
  private record Chunk(@Nullable ByteBuf bytes, long dueNanos) {}

  private final Channel to;
  private final long delay;
  private final BooleanSupplier gate;
  private final Queue<Chunk> held = new ArrayDeque<>();
  private int bytesHeld;
  private final Line line;

  /** How much of the first chunk is on the line, and when that arrives. */
  private int bytesOnLine;

  private long arrivesAt;

  Relay(Channel to, Duration delay, BooleanSupplier gate, Line line) {
    this.line = line;
    this.to = to;
    this.delay = delay.toNanos();
    this.gate = gate;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    bytesHeld += bytes.readableBytes();
    hold(context.channel(), bytes);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    hold(context.channel(), null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void hold(Channel from, @Nullable ByteBuf bytes) {
    held.add(new Chunk(bytes, System.nanoTime() + delay));
    if (held.size() == 1) {
      release(from);
    } else if (bytesHeld > MOST_BYTES_HELD) {
      from.config().setAutoRead(false);
    }
  }

  /** While anything is held, exactly one call of this is scheduled. */
  private void release(Channel from) {
    while (!held.isEmpty() && untilNext() <= 0) {
      ByteBuf bytes = held.element().bytes();
      if (bytes == null) {
        held.remove();
        to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      } else if (!to.isActive()) {
        bytesHeld -= bytes.readableBytes();
        bytesOnLine = 0;
        held.remove();
        bytes.release();
      } else if (bytesOnLine == 0 && bytes.isReadable()) {
        bytesOnLine = Math.min(bytes.readableBytes(), line.packetBytes());
        arrivesAt = line.carry(bytesOnLine);
      } else {
        ByteBuf packet = bytes.readRetainedSlice(bytesOnLine);
        bytesHeld -= bytesOnLine;
        bytesOnLine = 0;
        if (!bytes.isReadable()) {
          held.remove();
          bytes.release();
        }
        to.writeAndFlush(packet);
      }
    }
    from.config().setAutoRead(bytesHeld <= MOST_BYTES_HELD);
    if (!held.isEmpty()) {
      from.eventLoop().schedule(() -> release(from), untilNext(), TimeUnit.NANOSECONDS);
    }
  }

  private long untilNext() {
    boolean blocked = !gate.getAsBoolean() || (to.isActive() && !to.isWritable());
    long due = bytesOnLine > 0 ? arrivesAt : held.element().dueNanos();
    return blocked ? POLL_NANOS : due - System.nanoTime();
  }
}
