package org.keelrow.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.function.IntConsumer;

/**
 * Weighs the pieces of one connection's bodies until their calls take them. Flow control bounds
 * only their bytes, and the client chooses how small they are. Each is copied, since a slice would
 * keep the whole buffer into which it was read.
 */
final class Pieces extends ChannelInboundHandlerAdapter {
  /** The heap of the objects around each. */
  static final int BYTES = 160;

  private final IntConsumer weigh;

  /**
   * @param weigh is told of each change, on any thread
   */
  Pieces(IntConsumer weigh) {
    this.weigh = weigh;
  }

  /** Call it after each read, since the first bytes or an upgrade choose the codec. */
  void attachTo(ChannelPipeline pipeline) {
    Http2ConnectionHandler http2 = pipeline.get(Http2ConnectionHandler.class);
    if (http2 != null) {
      Http2ConnectionDecoder decoder = http2.decoder();
      if (!(decoder.frameListener() instanceof Frames)) {
        decoder.frameListener(new Frames(decoder.frameListener()));
      }
    } else if (pipeline.context(this) == null
        && pipeline.context(HttpServerCodec.class) instanceof ChannelHandlerContext http1) {
      pipeline.addAfter(http1.name(), null, this);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpContent chunk && chunk.content().isReadable()) {
      HttpContent copy = chunk.replace(new Piece(chunk.content()));
      chunk.release();
      context.fireChannelRead(copy);
    } else {
      context.fireChannelRead(message);
    }
  }

  private final class Frames extends Http2FrameListenerDecorator {
    Frames(Http2FrameListener next) {
      super(next);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last)
        throws Http2Exception {
      ByteBuf copy = new Piece(data);
      try {
        return super.onDataRead(context, stream, copy, padding, last);
      } finally {
        copy.release();
      }
    }
  }

  private final class Piece extends UnpooledHeapByteBuf {
    Piece(ByteBuf read) {
      super(UnpooledByteBufAllocator.DEFAULT, read.readableBytes(), read.readableBytes());
      writeBytes(read);
      weigh.accept(BYTES);
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      weigh.accept(-BYTES);
    }
  }
}
