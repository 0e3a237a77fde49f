package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void smallFramesThatAreGatheredLeaveInOneWriteAndLargeOnesDoNotWait() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var connection =
        new Connection(
            channel,
            Fingerprint.of(new byte[Fingerprint.BYTES]),
            Greeting.own(),
            (_, _) -> {},
            anyShare(),
            new Liveness());
    connection.gatherFor(Duration.ofMillis(300));

    for (int frame = 0; frame < 3; frame++) {
      connection.send(new byte[96]);
      assertThat(writtenAfter(channel, 99)).isEmpty();
    }
    assertThat(writtenAfter(channel, 3)).containsExactly(300);

    connection.send(new byte[96]);
    connection.send(new byte[9996]);
    assertThat(writtenAfter(channel, 0)).containsExactly(10_100);

    connection.gatherFor(Duration.ZERO);
    connection.send(new byte[96]);
    assertThat(writtenAfter(channel, 0)).containsExactly(100);
  }

  private static List<Integer> writtenAfter(EmbeddedChannel channel, long millis) {
    channel.runPendingTasks();
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.runPendingTasks();
    List<Integer> sizes = new ArrayList<>();
    for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
      sizes.add(bytes.readableBytes());
    }
    return sizes;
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
