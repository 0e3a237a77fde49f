package org.keelrow.net;

import static org.keelrow.net.RelayFrame.CREDIT_BYTES;
import static org.keelrow.net.RelayFrame.HEADER_BYTES;
import static org.keelrow.net.RelayFrame.OVERHEAD_BYTES;
import static org.keelrow.net.RelayFrame.WINDOW_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * A stream of bytes through a relay, which stands where a socket would. So TLS, framing and the
 * rules for silence are those of any connection. It runs on the thread of the link to its relay.
 */
final class Tunnel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final int BODY_BYTES = 32 << 10;

  private final ChannelConfig config = new DefaultChannelConfig(this);
  private final Link relay;
  private final long number;
  private volatile boolean open = true;

  /** What it may yet send. */
  private int credit = WINDOW_BYTES;

  /** What it has read, and given no credit for. */
  private int owed;

  Tunnel(Link relay, long number) {
    super(null);
    this.relay = relay;
    this.number = number;
  }

  void onFrame(byte[] frame) {
    switch (RelayFrame.kind(frame)) {
      case DATA -> onData(frame);
      case CREDIT -> {
        credit = Math.min(WINDOW_BYTES, credit + CREDIT_BYTES);
        unsafe().flush();
      }
      case ATTACH, CALL, CLOSE -> fail("the relay has no connection with it");
    }
  }

  void fail(String why) {
    pipeline().fireExceptionCaught(new IOException(why));
  }

  /** A reader that has paused still gets the rest of the window, so nothing waits here. */
  private void onData(byte[] frame) {
    owed += RelayFrame.cost(frame);
    if (owed > WINDOW_BYTES) {
      fail("more came through the relay than its window allows");
      return;
    }
    pipeline()
        .fireChannelRead(Unpooled.wrappedBuffer(frame).skipBytes(HEADER_BYTES))
        .fireChannelReadComplete();
  }

  @Override
  protected void doBeginRead() throws IOException {
    for (; owed >= CREDIT_BYTES && config.isAutoRead(); owed -= CREDIT_BYTES) {
      send(RelayFrame.CREDIT.of(number, 0));
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer waiting) throws IOException {
    while (credit > OVERHEAD_BYTES && waiting.current() instanceof ByteBuf bytes) {
      int length = Math.min(bytes.readableBytes(), Math.min(BODY_BYTES, credit - OVERHEAD_BYTES));
      if (length > 0) {
        byte[] frame = RelayFrame.DATA.of(number, length);
        bytes.readBytes(frame, HEADER_BYTES, length);
        credit -= RelayFrame.cost(frame);
        send(frame);
      }
      if (!bytes.isReadable()) {
        waiting.remove();
      }
    }
  }

  private void send(byte[] frame) throws IOException {
    if (!relay.send(frame)) {
      throw new IOException("the relay does not keep up");
    }
  }

  @Override
  protected void doClose() {
    open = false;
    if (relay.connection() instanceof Connection connected) {
      connected.send(RelayFrame.CLOSE.of(number, 0));
    }
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        promise.tryFailure(new UnsupportedOperationException());
      }
    };
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return remoteAddress0();
  }

  /** Unresolved, since it is not where the peer is. */
  @Override
  protected SocketAddress remoteAddress0() {
    Address address = relay.endpoint().address();
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}
