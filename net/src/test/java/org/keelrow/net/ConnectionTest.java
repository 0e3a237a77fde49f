package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final int MEMORY = 1 << 19;

  static PeerBudget.Share anyShare() {
    return new PeerBudget(Long.MAX_VALUE).admit(new EmbeddedChannel(), null);
  }

  @Test
  void aFrameThatFindsNoMemoryClosesTheConnectionAndLeavesNoGap() {
    FrameHandler handler = (_, _) -> {};
    var channel = new EmbeddedChannel(new FrameReader(_ -> true, handler, 1000, anyShare()));
    channel.config().setAllocator(new SmallBuffers());
    var connection =
        new Connection(
            channel,
            Fingerprint.of(new byte[Fingerprint.BYTES]),
            Greeting.own(),
            handler,
            anyShare(),
            new Liveness());

    connection.send(new byte[2 * MEMORY]);
    channel.runPendingTasks();
    connection.send(new byte[1]);
    channel.runPendingTasks();

    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(connection.isOpen()).isFalse();
  }

  @Test
  void aBacklogStaysOutOfNettysBuffersAndLeavesWhenThePeerReadsAgain() {
    Queue<ChannelPromise> unwritten = new ArrayDeque<>();
    long[] given = {0};
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                given[0] += ((ByteBuf) bytes).readableBytes();
                ((ByteBuf) bytes).release();
                unwritten.add(promise);
              }
            });
    var connection =
        new Connection(
            channel,
            Fingerprint.of(new byte[Fingerprint.BYTES]),
            Greeting.own(),
            (_, _) -> {},
            anyShare(),
            new Liveness());
    for (int frame = 0; frame < 5000; frame++) {
      connection.send(new byte[996]);
      channel.runPendingTasks();
    }
    assertThat(given[0]).isLessThan(MEMORY);

    while (!unwritten.isEmpty()) {
      unwritten.remove().setSuccess();
      channel.runPendingTasks();
    }
    assertThat(given[0]).isEqualTo(5_000_000);
    assertThat(connection.queuedBytes()).isZero();
  }

  private static final class SmallBuffers extends AbstractByteBufAllocator {
    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return Unpooled.buffer(initialCapacity, MEMORY);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
