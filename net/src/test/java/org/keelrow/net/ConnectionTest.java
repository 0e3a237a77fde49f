package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final int MEMORY = 1 << 19;

  @Test
  void aFrameThatFindsNoMemoryClosesTheConnectionAndLeavesNoGap() {
    FrameHandler handler = (_, _) -> {};
    var channel = new EmbeddedChannel(new FrameReader(_ -> true, handler, 1000));
    channel.config().setAllocator(new SmallBuffers());
    var connection = new Connection(channel, Fingerprint.of(new byte[Fingerprint.BYTES]), handler);

    connection.send(new byte[2 * MEMORY]);
    channel.runPendingTasks();
    connection.send(new byte[1]);
    channel.runPendingTasks();

    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(connection.isOpen()).isFalse();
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
