package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private static final int FRAMES = 8;

  @Test
  void howeverTheBytesAreCutUpTheFramesBeforeAnyDamageArriveWhole()
      throws ReflectiveOperationException {
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 300; run++) {
      ByteBuffer stream = ByteBuffer.allocate(1000).put(Greeting.own().bytes());
      List<byte[]> sent = new ArrayList<>();
      List<Integer> ends = new ArrayList<>();
      for (int i = 0; i < FRAMES; i++) {
        byte[] frame = new byte[random.nextInt(40)];
        random.nextBytes(frame);
        if (random.nextInt(4) == 0) {
          stream.putInt(-1); // A keep-alive.
        }
        sent.add(frame);
        ends.add(stream.putInt(frame.length).put(frame).position());
      }
      int damage = run % 4 == 0 ? stream.position() : random.nextInt(stream.position());
      stream.array()[damage] ^= (byte) random.nextInt(1, 256);
      int intact = (int) ends.stream().filter(end -> end <= damage).count();

      List<byte[]> got = new ArrayList<>();
      EmbeddedChannel channel = new EmbeddedChannel(afterHandshake((_, frame) -> got.add(frame)));
      for (int at = 0; at < stream.position() && channel.isOpen(); ) {
        int length = Math.min(stream.position() - at, 1 + random.nextInt(30));
        channel.writeInbound(Unpooled.copiedBuffer(stream.array(), at, length));
        at += length;
      }

      assertThat(got.stream().limit(intact)).containsExactlyElementsOf(sent.subList(0, intact));
      if (damage < Integer.BYTES) {
        assertThat(channel.isOpen()).isFalse();
        assertThat(got).isEmpty();
      }
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void theGreetingOfAnEarlierReleaseEndsTheConnection() throws ReflectiveOperationException {
    List<byte[]> got = new ArrayList<>();
    EmbeddedChannel channel = new EmbeddedChannel(afterHandshake((_, frame) -> got.add(frame)));

    channel.writeInbound(
        Unpooled.buffer().writeInt('K' << 24 | 'R' << 16 | 1).writeInt(1).writeByte(7));

    assertThat(channel.isOpen()).isFalse();
    assertThat(got).isEmpty();
    channel.finishAndReleaseAll();
  }

  @Test
  void framesThatWereReadAlreadyCostNothingOnceTheHandlerHasClosed()
      throws ReflectiveOperationException {
    List<byte[]> got = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            afterHandshake(
                (from, frame) -> {
                  got.add(frame);
                  from.close();
                }));

    channel.writeInbound(Unpooled.buffer().writeBytes(Greeting.own().bytes()).writeZero(4000));

    assertThat(got).hasSize(1);
    channel.finishAndReleaseAll();
  }

  private static FrameReader afterHandshake(FrameHandler handler)
      throws ReflectiveOperationException {
    FrameReader reader = new FrameReader(_ -> true, handler, 60_000, ConnectionTest.anyShare());
    Field peer = FrameReader.class.getDeclaredField("peer");
    peer.setAccessible(true);
    peer.set(reader, Fingerprint.of(new byte[Fingerprint.BYTES]));
    return reader;
  }
}
